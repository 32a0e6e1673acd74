# `run` forked a cluster that had moved to added nodes

- **Found by:** a model tester of recovery tools.
- **Symptom:** Two clusters with disjoint members both ran.
- **Cause:** Voters outside the directory of `run` counted as lost logs.
- **Fix:** `run` recovers only if each voter has a local disk id, or a local name and an address in the `--join` list that the log has stored. The name alone is not enough: an added node may be called n03.
- **Test:** `test_run_does_not_take_added_voters_for_lost_logs` in `tests/test_recover.py`.
