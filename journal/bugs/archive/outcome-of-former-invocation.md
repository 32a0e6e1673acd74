# An archive shows the end of a former invocation

**Found by** a model tester of the clients. A run finished at step 5, was resumed with more steps, and was killed at
step 32. `status --archive` showed `finished` at step 5 of 5. After a stop and a resume that still ran, it showed the
former stop, and `watch --archive` ended there without its warning. Once the resume has archived a step, the state is
`paused`, as documented for an invocation that records no end.

**Cause.** `run.outcome` counts as long as its step is the archive's newest, and a resume does not replace it at its
start. An archive that has its final step counts as finished even without that file.

**Fix.** After its first probe, the root of a resume replaces `run.outcome` by one without an end, which has the new final step. Deleting the file would not suffice, since the
newest manifest has the former final step.

**Cost.** One small read per epoch, and one write per resume. A resume that is killed before its first probe still leaves the former outcome.

**Test.** `test_archive_of_a_killed_resume_is_not_finished`.
