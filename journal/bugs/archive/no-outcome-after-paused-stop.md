# The archive records no end after `stop` of a paused `run`

**Found by** a model tester of the clients. One of 3 nodes was killed, and `stop` ended the run. The data directory
showed `finished`, and the archive had the last step. But `status --archive` showed `paused`, and `list-steps` warned that
the run "may be running or may have been killed". After SIGTERM, the archive shows `finished`.

**Cause.** `run` follows its nodes as a remote client, which ends such a stop with the state `kPaused`. It passes that
status to `StoppedArchiver`, which writes `run.outcome` only for a final state.

**Fix.** `run` counts that stop as an end, as it does one that it reads from the directories.

**Test.** `test_archive_records_the_stop_of_a_paused_run`.
