# A node that had stalled stayed degraded on a noisy host

- **Found by:** a model developer, when the script of [an earlier bug](healthy-node-never-readmitted.md) failed again in 2 of 3 runs after the [late nodes](../../late-nodes.md) were added.
- **Symptom:** One of 6 nodes was stopped for 90% of 5 s. It was still degraded 75 s after its last stall.
- **Causes:** The log of each round showed two.
  1. Readmission also required that the node was no outlier of the selection. That test counts a late node's stalls threefold for 60 rounds, and again under each new root. So a node that stalled for 1.5% of the time, beside others at 1.4%, was an outlier in 26 of 28 rounds.
  2. An older one: a fifth of the probe rounds failed, and each failure cancels 4 passed rounds. In 2 of the 3 failures whose links were logged, a link without probes had 3 or 4 heartbeats, of which one had waited for 12 to 16 ms. The node's own CPU probe blocks its event loop for 30 ms, and its large probe fills its link. The mean of those few was multiplied by the workload's message rate.
- **Fix:** Readmission compares the node's stalls without that weight. The weight only decides whether a late node gets tiles. A link with fewer messages than the small probes make counts only with its own delays.
- **Cost:** None.
- **Tests:** `DegradedClusterTest.NodeThatAgainStallsNoMoreThanTheOthersIsReadmitted` and `WaitAnalyzerTest.OneDelayedHeartbeatFailsNoProbeRound`.
