# A removed consumer returned from the archive

**Found by** a model tester of recovery tools. After `remove-consumer` through a node with a read-only mount, the next
job kept every step.

**Cause.** Only the serving node deleted the position file, and ignored errors. A running `watch` also registered the
consumer again with its next position.

**Fix.** The log keeps a tombstone, `removed_consumer/NAME`, which voids later positions. The tree root deletes the file
through the archive's delegate.

**Test.** `test_consumers_are_archived_despite_two_read_only_mounts`,
`test_running_watch_does_not_recreate_a_removed_consumer`.
