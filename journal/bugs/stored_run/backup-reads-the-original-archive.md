# The readers of a backup ignore the archive in it

**Found by** a model tester, on real processes. The fix of [a second archive](inner-archive-blocks-another.md) caused it.

**Symptom.** A backup was a copy of the data directory, with a copy of the archive `campaign` in its subdirectory
`archive`. After a `prune` of the original, `export --data-dir backup` said that the pruned steps were dropped, although
the backup had them. `verify --data-dir backup` exited with 0 when a step of the backup's archive was deleted.

**Cause.** `StoredCluster::select_archive` discards every inner archive whose name differs from the run's setting, as
long as the directory of that setting exists. The readers then use the original's archive.

**Fix.** None yet. With `--archive backup/archive` the readers use the copy.

**Test.** `test_backup_is_read_with_the_archive_that_it_contains`.
