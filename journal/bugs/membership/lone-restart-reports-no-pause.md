# A node that restarts alone reports its pause late

**Found by** the fault campaign (`--kept-steps`, 1 of about 2,000 seeds), and then repeated on real nodes. It is a regression of the change that keeps nodes from advising `recover` while all of
them restart after a `Rewind`.

**Symptom.** A node restarts, and fewer than 3 are left. For the startup timeout, 10 s on a small cluster, it shows `recovering` with "waiting for the other nodes after a restart". Only then does
it show the pause and its reason. Nothing is committed meanwhile.

**Cause.** `Bootstrapper::attempt_bootstrap` cannot tell dead nodes from restarting ones, and announces a formation before it counts the joiners.

**Fix.** While fewer than 3 nodes have joined, and none of their logs ends with a `Rewind`, the node announces the pause at once, without the advice. After a `Rewind` it waits as before,
because `stop` and `--max-pause` act on a pause.

**Cost.** A node that is no voter may restart before it has saved the `Rewind`, and then shows the pause until it has found the others, as a newly started node does.

**Test.** `test_lone_restarted_node_reports_a_pause`.
