# A relay's queue had no limit

**Found by** the [audit of the promises](../../promise-audit.md), by reading.

**Cause.** A hop queued every relayed message for the next hop, however slow that was.

**Fix.** It drops other nodes' messages while 128 MiB is queued for that hop, or 256 MiB in the control lane. The origin
retains them and sends them again after their timeout.

**Test.** `ReroutingTest.RelayDropsMessagesAtItsQueueLimit`.
