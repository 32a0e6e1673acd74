# One missing archive mount lost a consumer

**Found by** a model tester of clients. After a resume on empty disks the consumer was gone, and retention deleted its
unread steps.

**Cause.** Only the node that served the consumer wrote its position file, and it gave up silently.

**Fix.** `ConsumerArchiver` on the tree root keeps the files equal to the log, through the archive's delegate. The
archive is complete only after they are written. Consumers in manifests would have undone `remove-consumer`.

**Test.** `test_consumers_are_archived_despite_two_read_only_mounts`.
