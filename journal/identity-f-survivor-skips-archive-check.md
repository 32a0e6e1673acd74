# One surviving node let directories behind the archive resume

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An old job continued after a later one had extended its archive, and added manifests that broke the next resume.
- **Cause:** The archive was compared only when an invocation began, and a surviving member makes a restart part of the old one.
- **Fix:** Every restart of the log compares the archived steps that the restarted nodes have listed. A cluster that continues without a restart of the log lists the archive before each manifest, and fails if it has a step after the committed one. A wave through all members comes first, so that an evicted root does not fail the run of its successor. Cost: one listing of the directory for each archived step, on the disk thread.
- **Remaining:** The listing and the rename are not atomic, so a cluster that is suspended between them adds that one manifest. A cluster that has overtaken the second job by its next kept step does not notice it.
- **Test:** `test_surviving_node_does_not_let_directories_behind_the_archive_resume` and `test_suspended_cluster_adds_no_step_to_an_archive_that_is_ahead` in `tests/test_start_sources.py`.
