# A live node with a slow link was evicted

**Found by** reading the documented limits against the promise of 3 copies. `min_copies` was 2 until the node had
rejoined.

**Cause.** The eviction shortened the handover of uncommitted records, from 25 s to 13 s in the [recorded
case](../../degraded-nodes.md#handing-over).

**Fix.** It is removed, at that cost. A link so slow that heartbeats time out still gets its node evicted, because that
is indistinguishable from a failure.

**Test.** `DegradedClusterTest.NodeWithASlowLinkHandsOverWithoutAnEviction`.

**Replaced test.** `LinkThatDelaysHeartbeatsCostsNoMoreThanADeadNode` required 90% of the rate without the node over 600
steps that included the handover. It had 93% with the eviction, and has 86% without: the handover stalls the run for
14.6 s. Its successor requires the same 90% over 600 steps after the handover, a handover within 20 s, and no second
eviction. So it is stricter about copies, and no longer bounds the rate across the handover. Probing every evicted node
before it gets work would avoid this handover, but would mark healthy nodes as degraded, and was not tried.
