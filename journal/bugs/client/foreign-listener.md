# `watch` failed when its failover reached a foreign listener

**Found by** a model tester of the transport, and one of clients' records. A process with another secret had taken a
dead node's port.

**Cause.** One refused handshake ended any call that no other node had answered, and a poll asks one node.

**Fix.** A refusal counts as unreachable. It is an error only if all addresses have been tried and no node has ever
answered.

**Test.** `test_watch_skips_foreign_listener`.
