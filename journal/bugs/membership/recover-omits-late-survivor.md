# The restart after `recover` omits a survivor that starts 10 s late

**Found by** a model tester of the operator's tools. Of 4 nodes, one died at step 3 and two lost their disks at step
203. `recover` on both surviving directories printed "continue after step 203 or later". The stale survivor and two new
nodes were started with `--nodes 4`, as the manual says, and the intact voter over 10 s later. The log had restarted from
step 3 by then, and the cluster computed the acknowledged steps again. The voter was not admitted, and advised "Stop one
of them". With a delay of 3 s, the run continued from the newest step.

**Cause.** `Bootstrapper::check_attendance` stops waiting for `--nodes` after `Timeouts::startup` without an arrival,
also in a forced restart, which has no quorum that would include the newest log. The mark holds only a generation, so
the stale node does not know that `recover` has seen a later step in another directory.

**Fix.** A forced restart waits for all of `--nodes`, and the reason of the pause says so. A step in the mark would
cover only directories that one `recover` has seen, and survivors are usually on different hosts.

**Cost.** A restart after `recover` with a `--nodes` that still counts the lost nodes no longer begins by itself.

**Test.** `test_recovery_waits_for_the_log_of_a_late_survivor`.
