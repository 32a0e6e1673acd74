# `stop` of a paused run named a step before the one from which the run resumes

**Found by** a model tester of the clients, in about 1 of 10 stops after a node had died. With `--keep-last 1` that step was dropped.

**Cause.** The client returned the last acknowledged step. The surviving logs had later commits, which a resume and the archive use.

**Fix.** It asks the nodes for the heads of their logs, and returns the step of the latest.

**Open.** A remote `watch` does not learn of such a stop. No fix has been attempted, and
`test_remote_watch_ends_with_the_stop_of_a_paused_run` is expected to fail.

**Test.** `test_stop_of_paused_run_names_the_step_of_the_resume`.

**Superseded** by [one archive writer](../../one-archive-writer.md), whose tests replace or extend those above.
