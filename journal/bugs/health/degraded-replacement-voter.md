# With one degraded node, one failing disk paused 4 nodes

**Found by** a model tester of membership. The run stayed paused although 3 disks were writable.

**Cause.** A degraded member could become a voter only if fewer than 3 voters were members, and a stalled voter counted
as one.

**Fix.** It becomes one whenever fewer than 3 voters keep up with the log.

The simulator then found that a standby with a hung disk kept its position against a degraded member, because only a fit
candidate could displace it. Any better candidate now does (`VoterPlan.StalledStandbyYieldsToABetterCandidate`).

**Test.** `DegradedClusterTest.DegradedNodeReplacesAVoterWithAFailingDisk`.
