# Readers take a former inner archive for the current one

**Found by** a model tester, on real processes.

**Symptom.** `RUN/archive` was copied to `/project/archive`, and the run resumed with that `--archive`. With `--data-dir RUN`, `export` and `verify` then
called the later kept steps lost, and `list-steps` omitted them. They were intact. With another name for the new directory, all three were right.

**Cause.** `StoredCluster::select_archive` prefers an inner archive whose last path component equals that of the run's setting, and asks whether it is
[superseded](inner-archive-blocks-another.md) only for other names.

**Fix.** It asks that for every name.

**Test.** `test_export_ignores_a_former_inner_archive_of_the_same_name`.
