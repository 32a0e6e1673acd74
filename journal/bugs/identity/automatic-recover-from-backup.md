# `run` restarted the log from a restored backup

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With 2 of 3 logs damaged and the third restored from step 20, `run` continued at step 20 instead of 60.
- **Cause:** `find_recoverable_disk` counted the copied log as intact.
- **Fix:** A copied or overwritten log counts as lost, unless the cluster's directory was copied as a whole. A commit file that is ahead of the newest log also prevents the recovery.
- **Test:** `test_run_does_not_recover_from_a_backup` in `tests/test_recover.py`.
