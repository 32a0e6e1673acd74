# A copy under `node` wrote into the original's archive

- **Found by:** a model tester of recovery tools.
- **Symptom:** The copy added steps to the archive, and the original was then refused.
- **Cause:** The copy has the stored path, and only `run` checked for that.
- **Fix:** The node that starts an invocation refuses it if all logs are copies and no node names `--archive`. A check on each node was rejected: it would refuse one restored directory among originals.
- **Test:** `test_node_refuses_the_stored_archive_of_a_copied_cluster` in `tests/test_recover.py`.
