# A restarted consumer was given a step that was deleted during its callback

**Found by** a model tester of the clients, with syncs of 0.7 s.

**Cause.** Its predecessor's position was in the log but not applied. The consumer started at the applied position.

**Fix.** It asks the coordinator and up to 8 members for the heads of their logs, and starts after the position there if that is later.

**Rejected.** A barrier in the log would keep a consumer from reading a paused run.

**Test.** `test_restarted_consumer_starts_after_its_pending_position`.
