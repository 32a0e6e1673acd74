# `watch --archive --consumer` started again at step 1

**Found by** a model tester of clients. `status --archive` showed no consumers either.

**Cause.** As for [deletion-1](archive-consumers-ignored.md).

**Fix.** `StoredCluster` reads the position files.

**Test.** `test_readers_of_an_archive_know_its_consumers`.
