# A consumer's position was lost with its node

**Found by** a model tester of clients. A run stayed paused on full disks although its consumer had read every step.

**Cause.** The client counted a position as recorded without a reply, kept using the dead node, and sent it again only
after a new step.

**Fix.** `PositionRecorder` repeats the position until a node reports that the log has it, and switches nodes.

**Test.** `test_position_is_recorded_after_the_serving_node_dies`.
