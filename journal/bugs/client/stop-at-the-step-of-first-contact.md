# A slow remote watch missed a stop at the step at which it had connected

**Found by** a model tester of the clients. A watch connected at step 1 of a run with steps of seconds, and held that step for over 10 s. The
run was stopped before its next commit, and the nodes exited. The watch waited for its timeout, by default 600 s, and failed with "cannot
reach the cluster". With one more commit before the stop, it ended at once.

**Cause.** A client [accepts an archived end](archive-after-the-nodes-exit.md) only after the step that it has seen on running nodes, because
an end at that step may be that of the invocation before.

**Fix.** That is possible only while the running invocation has committed nothing, which the totals of its status show.

**A resume without a commit.** A second tester showed the same timeout if a resume is stopped before its first commit. `run.outcome` has the
step from which its invocation started, so the client now accepts an end at that step. Two such resumes in a row look alike: if all nodes of
the second are killed before it replaces that file, the watch ends at the same step instead of waiting for a third.

**Tests.** `test_watch_ends_after_a_stop_at_the_step_at_which_it_has_connected` and
`test_watch_ends_after_a_stop_before_the_first_commit_of_a_resume`.
