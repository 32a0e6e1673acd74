# `verify` and offline `status` did not count the copies of commits

**Found by** a model tester of storage. With the last commit file truncated or deleted on 2 of 3 nodes, or after a
`stop` during the copy of the history, `verify` exited with 0 and reported 3 copies.

**Cause.** A commit file was compared only with its successor, and the offline counts covered segments only.

**Fix.** `StoredCommitCounter` bounds a step's copies by the disks that have its commit. The same tester found that a
file with a damaged header was not rewritten if its successor was missing; it is now checked again when that is
restored.

**Test.** `test_offline_counts_include_the_last_commit_files` and
`CommitHistoryTest.FileHeaderIsRestoredWithTheMissingSuccessor`.
