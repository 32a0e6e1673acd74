# A live node with a slow link was evicted

**Found by** reading the documented limits against the promise of 3 copies. `min_copies` was 2 until the node had
rejoined.

**Cause.** The eviction shortened the handover of uncommitted records, from 25 s to 13 s in the [recorded
case](degraded-nodes.md#handing-over).

**Fix.** It is removed, at that cost. A link so slow that heartbeats time out still gets its node evicted, because that
is indistinguishable from a failure.

**Test.** `DegradedClusterTest.NodeWithASlowLinkHandsOverWithoutAnEviction`.
