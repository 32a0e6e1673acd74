# The death of the node that registered a consumer lost the consumer

**Found by** a model tester of the clients. After a resume from the archive, retention deleted its unread steps.

**Cause.** Only that node wrote the position file, 5 s later.

**Fix.** As for [deletion-8](consumer-lost-with-missing-mount.md): the tree root writes a registration at
once. The serving node writes only after the end of the run, so a late write of its own can no longer undo a rewind in
that invocation (by reading; not reproduced).

**Test.** `test_consumer_is_archived_although_the_registering_node_dies`.
