# A run whose data directory contains an archive cannot use another one

**Found by** a model tester of the operator's tools. A run with `--data-dir run1 --archive run1/archive` was copied, and
the copy was resumed with its own `--archive`, as the manual asks. It computed its steps and then exited with 1: "is a
second archive: give one at a time". With the new archive inside the copy too, every later `run` and `verify` of the
copy was refused at once.

**Cause.** `StoredCluster` opens every subdirectory of a given directory, and takes each one with a manifest for the
run's archive, whatever the run's setting names. `run` passes it the data directory and the archive at its end.

**Fix.** An archive that is given itself takes precedence over those in subdirectories. Among those, the one with the name of
the run's setting does, and none counts if the run has its archive elsewhere under another name. The whole path cannot be
compared, because a copied directory still has the original's.

**Test.** `test_copy_with_an_inner_archive_resumes_with_its_own_archive`.
