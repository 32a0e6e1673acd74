# A consumer that restarted through a cut-off node started at step 1

**Found by** a model tester of clients' records. It was at step 105, and failed on a step that retention had dropped.

**Cause.** `register_consumer` took the position from a stale status.

**Fix.** It waits for a status from a node that is in contact with the coordinator.

**Test.** `test_consumer_takes_no_position_from_a_node_without_coordinator`.
