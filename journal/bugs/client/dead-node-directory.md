# A dead node's directory passed for the whole run

**Found by** a model tester of clients. With the directory of one killed node, `watch`, `series` and `list-steps` exited
with 0 at step 52 while the run was past step 100.

**Cause.** Any unlocked directory counted as a stopped cluster.

**Fix.** If the directories lack a majority of the voters and record no end, reading to their end is an error, and
`status` says that they may be stale. After a recorded stop or failure it is a warning, as the run may have been resumed
without them.

**A regression of that fix**, found by the random campaign test: after a killed `run` of 3 nodes had lost 2 disks, `watch` and
`list-steps` on its directory exited with 1. That directory is the whole cluster, so up to 2 absent voters now count as lost.
A model tester then moved a `run` to added nodes, and got a stale end with exit code 0. So only voters that `run` has started count
(`test_absent_voters_that_run_did_not_start_may_be_running`). They are matched by the addresses in `cluster.json`.
Testers refuted two other ways: a refused resume empties `endpoints.json`, and a replacement can reuse a name. A resume that is killed
before its first epoch changes the addresses, so until the next resume the directory again counts as possibly stale.

**Tests.** `test_directory_of_a_dead_node_is_not_taken_for_the_run` and `test_killed_run_is_readable_without_two_disks`.
