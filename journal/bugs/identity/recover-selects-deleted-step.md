# `recover` selected a step that retention had deleted

- **Found by:** a model tester of recovery tools.
- **Symptom:** With `--keep-last 1` and the logs of all voters lost, the run paused with none of the patches of its step.
- **Cause:** Segments were deleted as soon as the retention entry arrived, but a node that is not a voter saves that state up to 0.5 s later.
- **Fix:** With more than 5 members, deletion and compaction wait 1 s after the entry. A rule on each node's own disk was rejected: all copies may be on voters, whose logs are current. Like the 1.5 s that `recover` may lose, this assumes that one such node syncs a file within 0.5 s. The tester's script also deletes the voters' key files, so their nodes were then refused: `restore_run_keys` identifies such directories by the segments that they share. Cost: the disks hold 1 s more of steps.
- **Test:** `RecoverableStepTest.RetentionKeepsTheStepThatNonVotersHaveSaved`, and `test_directories_with_only_segments_get_their_key_back` in `tests/test_recover.py`.
