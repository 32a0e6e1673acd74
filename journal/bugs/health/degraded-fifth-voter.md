# With one degraded node, 5 nodes did not survive 2 losses

**Found by** a model tester of membership, and by one of clients' records. Three healthy nodes paused, and asked for
`recover`.

**Cause.** `VoterPlanner` removed a degraded voter even if nothing could replace it, and 4 voters tolerate one loss.

**Fix.** A degraded member stays or becomes a voter while it is needed for 5 working voters. Commits of a 5-node cluster
then wait for the slow node's log.

**Test.** `DegradedClusterTest.FiveNodesWithADegradedOneSurviveTwoLosses`.
