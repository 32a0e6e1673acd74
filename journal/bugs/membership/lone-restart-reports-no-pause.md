# A node that restarts alone reports its pause late

**Found by** the fault campaign (`--kept-steps`, 1 of about 2,000 seeds), and then repeated on real nodes. It is a regression of the change that keeps nodes from advising `recover` while all of
them restart after a `Rewind`.

**Symptom.** A node restarts, and fewer than 3 are left. For the startup timeout, 10 s on a small cluster, it shows `recovering` with "waiting for the other nodes after a restart". Only then does
it show the pause and its reason. Nothing is committed meanwhile.

**Cause.** `Bootstrapper::attempt_bootstrap` cannot tell dead nodes from restarting ones, and announces a formation before it counts the joiners.

**Fix.** None yet: the bug is open. It could announce a pause without the advice while fewer than 3 nodes have joined. But `stop` and `--max-pause` act on a pause, so that needs the campaigns
with a `Rewind`. The former bug, a wrong advice to run `recover`, was worse.

**Test.** `test_lone_restarted_node_reports_a_pause`, which is expected to fail.
