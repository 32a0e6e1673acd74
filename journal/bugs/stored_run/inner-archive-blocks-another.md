# A run whose data directory contains an archive cannot use another one

**Found by** a model tester of the operator's tools. A run with `--data-dir run1 --archive run1/archive` was copied, and
the copy was resumed with its own `--archive`, as the manual asks. It computed its steps and then exited with 1: "is a
second archive: give one at a time". With the new archive inside the copy too, every later `run` and `verify` of the
copy was refused at once.

**Cause.** `StoredCluster` opens every subdirectory of a given directory, and takes each one with a manifest for the
run's archive, whatever the run's setting names. `run` passes it the data directory and the archive at its end.

**Fix.** An archive that is given itself takes precedence over those in subdirectories. Among those, the one with the name of
the run's setting does. The whole path cannot be compared, because a copied directory still has the original's. One of
any name is ignored only if the run has since archived later steps elsewhere, and the directory is no copy. My first
version ignored it whenever the stored archive existed. A model tester found that a backup with its own archive inside then
read the original's (`test_backup_is_read_with_the_archive_that_it_contains`).

**Test.** `test_copy_with_an_inner_archive_resumes_with_its_own_archive`.
