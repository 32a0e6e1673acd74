# A node with a slow link was evicted during its handover

- **Found by:** an existing simulator test, which began to fail. The change that shifted its timing was not identified.
- **Symptom:** A node with a link of 160 kB/s was excluded as slow, and evicted 5.6 s later because "it does not respond". It was sending its records at that time.
- **Cause:** The handover saturates the link at once, so heartbeats waited over 3 s behind records that had already left their lane. The watchers' margin grows only once a late heartbeat arrives, and was 0.8 s.
- **Fix:** A member that is degraded for its link gets the maximum margin, 4 s. With 24 seeds of the test, evictions during the handover fell from 11 to 0.
- **Cost:** A silent failure of such a member is detected up to 4 s later. A killed process is still detected at once.
- **A second eviction:** With 4 of 48 seeds, the node was evicted again 1.9 s after it had rejoined, just before its first samples marked it. Its first heartbeat ends the allowance for a new member, and only then does its work saturate the link. A member that returns to its vacancy now has a margin of at least 1 s for 6 s, so its silent failure is detected that much later.
- **Unchanged:** Before it is measured, such a node can be evicted once. With 5 of the 48 seeds it was never evicted, which is no fault, but is not the case that the test describes. With 3, the handover took 23 to 33 s, and the test allows 20 s.
- **Test:** `DegradedClusterTest.LinkThatDelaysHeartbeatsCostsNoMoreThanADeadNodeAfterItsHandover`, unchanged, and `LinkThatDelaysHeartbeatsIsMeasuredBeforeASecondEviction`.
