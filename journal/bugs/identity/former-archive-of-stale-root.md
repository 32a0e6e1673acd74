# A stale node's former archive made all nodes refuse a resume

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The nodes named a step that the run's archive did not have.
- **Cause:** The stale node became the root, and compared the log with the archive of its own settings.
- **Fix:** The root compares only the archive that the invocation uses.
- **Test:** `test_former_archive_of_a_stale_node_is_ignored` in `tests/test_start_sources.py`.
