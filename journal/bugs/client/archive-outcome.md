# The archive of a failed run said `finished`

**Found by** a model tester of clients. After a failure in step 7 of 20, `status --archive` showed `finished` at step 6
of 6, and `watch` exited with 0.

**Cause.** An archive recorded neither the final step nor the outcome, so its reader took the newest step for both.

**Fix.** The root writes `run.outcome` when it completes the archive, as does the offline archiver, and manifests hold
the final step. An archive without a matching outcome is `paused`, unless it has the final step. The archive also
decides when it is ahead of the given data directories. An older archive has only `--steps`, if that was given;
otherwise its reason says that both are unknown.

**Test.** `test_archive_tells_running_stopped_and_finished_runs_apart`, `test_nodes_record_a_stop_in_the_archive` and
`test_failing_task_stops_the_run`, which had expected the exit code 0 from `watch`.
