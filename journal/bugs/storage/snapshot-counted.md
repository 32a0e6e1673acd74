# A snapshot of a directory counted as a further copy

**Found by** a model tester of storage. With `cp -al n00 n00.snapshot` and n02 lost, `verify` passed.

**Cause.** Every directory counted as a disk.

**Fix.** `OfflineReader` counts distinct disk ids. It still reads from every directory.

**Test.** `test_snapshot_of_a_directory_is_no_further_copy`.
