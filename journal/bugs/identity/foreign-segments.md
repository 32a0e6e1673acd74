# Another run's segments made acknowledged steps unreadable

**Found by** a model tester of the operator's tools, and one of storage. A directory of another run, without a readable
`control.log`, joined. Repair copied its segments to the healthy nodes, whose steps then did not sum to the committed
digests.

**Cause.** Only `control.log` named the run.

**Fix.** Each directory gets `run-HASH.key` before its first segment or commit. `DirectoryGuard` compares it with the
cluster's state before the node asks a running cluster for admission, and refuses data of another or an unknown run. The
hash is in the file name, so a node whose files are all damaged still brings its copies back.

**Test.** `test_foreign_directory_without_log_is_refused` and `test_own_directory_without_log_brings_its_copies_back`.
