# Nodes exited under a consumer that waited for a record

**Found by** a model tester, whose consumer was queued behind an export of 64 MiB patches over a slow link.

**Cause.** A reader renewed its session only after each record, so it counted as silent after a wait of 10 s.

**Fix.** It also renews the session each second while it waits. It still [waits behind the slow reader](memory-of-readers.md).

**Test.** `test_nodes_wait_for_consumer_that_waits_for_a_record`.
