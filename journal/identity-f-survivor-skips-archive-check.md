# One surviving node let directories behind the archive resume

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An old job continued after a later one had extended its archive, and added manifests that broke the next resume.
- **Cause:** The archive was compared only when an invocation began, and a surviving member makes a restart part of the old one.
- **Fix:** Every restart of the log compares the archived steps that the restarted nodes have listed. This does not cover a cluster that continues without a restart of the log, which `test_suspended_cluster_adds_no_step_to_an_archive_that_is_ahead` shows as an expected failure.
- **Test:** `test_surviving_node_does_not_let_directories_behind_the_archive_resume` in `tests/test_start_sources.py`.
