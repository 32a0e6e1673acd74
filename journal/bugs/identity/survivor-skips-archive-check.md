# One surviving node let directories behind the archive resume

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An old job continued after a later one had extended its archive, and added manifests that broke the next resume.
- **Cause:** The archive was compared only when an invocation began, and a surviving member makes a restart part of the old one.
- **Fix:** Every restart of the log compares the archived steps that the restarted nodes have listed. A cluster that continues without a restart of the log lists the archive before each manifest, and fails if it has a step after the committed one. A wave through all members comes first, so that an evicted root does not fail the run of its successor. Cost: one listing of the directory for each archived step, on the disk thread.
- **Two writers:** That check does not stop a cluster that has overtaken the second job, or that is suspended just before its rename.
  - Each manifest holds the commits of its own job. With another `--commit-interval` or final step, a commit of one job spans a manifest of the other. The import of the history never passed that point: the next job exited with 0, and its directories had "no intact commit record of step 29". Readers now split a commit at every archived step that it spans, which is valid because digests and reductions depend only on the step. The same applies between data directories and an archive.
  - A delayed rename replaced the other job's manifest. A new manifest is now published with `RENAME_NOREPLACE`, or with a hard link on NFS, and an existing one is replaced only if its step is found damaged just before. A file system with neither has only a check before the rename.
  - A cluster that was behind still wrote its consumers' position files, and so restored a consumer that the later job had removed. It now lists the archive before it changes such a file.
  - Rejected on paper: an owner file that fences the earlier job. Its check is not atomic with the rename either, it does not help archives that two jobs have already written, and a job started by mistake would end the running one.
- **Test:** `test_surviving_node_does_not_let_directories_behind_the_archive_resume` and `test_suspended_cluster_adds_no_step_to_an_archive_that_is_ahead` in `tests/test_start_sources.py`, and `tests/test_concurrent_jobs.py`.
