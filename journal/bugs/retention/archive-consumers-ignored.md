# `prune --archive` deleted steps that a consumer had not read

**Found by** a model tester of the operator's tools, and by one of clients' records. After a batch job's data
directories were gone, `prune` exited with 0 and deleted the steps of a consumer at step 0.

**Cause.** Only a resume read the archive's position files. `StoredCluster` took the variables from the manifest, which
has no consumers.

**Fix.** `StoredCluster` reads the position files. With data directories or a running cluster, `prune` adds the
archive's consumers that the log knows neither as registered nor as removed, and refuses directories that are behind the
archive.

**Test.** `test_readers_of_an_archive_know_its_consumers`, `test_directories_older_than_the_archive_are_refused`.
