# A backup brought back the mark of `recover`

- **Found by:** a model tester of recovery tools.
- **Symptom:** The restored node and 2 empty ones committed from step 21 again, although step 800 was acknowledged.
- **Cause:** The mark was compared only with the log in its own directory, and skipped the quorum check.
- **Fix:** The mark has no effect if `control.id` is a copy, if its stamp shows a restore in place, or if a joiner's later generation has committed a step. Cost: a directory that is copied after `recover` needs that command again.
- **Test:** `RestartTest.UsedRecoveryMarkDoesNotRestartTheLogAgain`, and `test_recovery_mark_in_a_backup_is_ignored` in `tests/test_recover.py`.
