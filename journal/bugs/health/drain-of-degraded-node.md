# `drain` of a degraded node got it evicted

**Found by** a model tester of membership. `drain` exited with 1, and `min_copies` fell to 2.

**Cause.** The node's own probes made it a suspect again once it was draining, and the coordinator took a second request
for a degraded member as one to evict it.

**Fix.** A draining member is never excluded, and no such request evicts.

**Test.** `DegradedClusterTest.DegradedNodeIsDrainedInOneEpoch`.
