# A node with a slow link was evicted during its handover

- **Found by:** an existing simulator test, which began to fail. The change that shifted its timing was not identified.
- **Symptom:** A node with a link of 160 kB/s was excluded as slow, and evicted 5.6 s later because "it does not respond". It was sending its records at that time.
- **Cause:** The handover saturates the link at once, so heartbeats waited over 3 s behind records that had already left their lane. The watchers' margin grows only once a late heartbeat arrives, and was 0.8 s.
- **Fix:** A member that is degraded for its link gets the maximum margin, 4 s. With 24 seeds of the test, evictions during the handover fell from 11 to 0.
- **Cost:** A silent failure of such a member is detected up to 4 s later. A killed process is still detected at once.
- **Unchanged:** Before it is measured, such a node can be evicted, also again after it has rejoined (3 of the 24 seeds). With one seed it was never evicted, and its handover took 33 s.
- **Test:** `DegradedClusterTest.LinkThatDelaysHeartbeatsCostsNoMoreThanADeadNodeAfterItsHandover`, unchanged.
