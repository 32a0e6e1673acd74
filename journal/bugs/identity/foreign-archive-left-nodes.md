# A foreign archive ended only the first nodes

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The others stayed paused and advised `--new-run`.
- **Cause:** Each founder exited alone, until no quorum was left.
- **Fix:** The root announces the refusal, and all nodes of its tree exit within 1.5 s. A node that starts after that still waits.
- **Test:** `test_archive_of_another_workload_is_refused_on_all_nodes` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
