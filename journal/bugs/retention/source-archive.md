# `prune` emptied the archive that was the source of `--from`

**Found by** a model tester of the operator's tools. With the wrong one of two archives, every step was deleted, the
newest too.

**Cause.** `prune` compared only the run identity, and deleted by `is_pruned`, which holds for all steps up to the
origin.

**Fix.** It compares the run key, which includes the origin. It deletes only by the archive's own rules, and never the
newest step.

**Test.** `test_archive_of_the_source_run_is_refused`.
