# A further loss during the rewind after a stop leaves the last step unarchived

**Found by** a model tester, in a review of [the rewind after a stop](stop-during-a-recomputation.md).

**Symptom.** 9 nodes with an archive lose a replica set, and the paused run is stopped. After `--recompute-after`, the 6 others
restart to compute the last step for the archive. If one of them dies in that restart, the 5 others exit with 75 after 8 s, and the archive
has no step. Their message says that the step is on the nodes' disks, although some of its records are lost. That happened in 5 of 5 runs.
With the same kill 1 s later, or without it, the step is archived.

**Cause,** from the logs. The restarted nodes wait 5 s for the dead voter, and then for the former number of members. But the run has ended, so
the 8 s after which its nodes exit without a log pass first.

**Fix.** The node that restarts the log announces the invocation as unfinished while the newest log ends with a rewind and its joiners have a quorum. The others then stay,
for up to 90 s. A longer timeout for every node that has seen the end was rejected: without a quorum it would only delay the archiving from the disks, beyond Slurm's `KillWait`.

**Cost.** Such a stop takes about 10 s longer, or 30 s if a dead voter's host does not answer.

**Test.** `test_stop_archives_the_lost_step_although_a_node_dies_in_the_restart` failed without the fix. Its node now dies at the first system call for its new listener,
because a kill from outside could come too late.
