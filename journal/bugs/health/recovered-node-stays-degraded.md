# A node that had stalled stayed degraded on a noisy host

- **Found by:** a model developer, when the script of [an earlier bug](healthy-node-never-readmitted.md) failed again in 2 of 3 runs after the [late nodes](../../late-nodes.md) were added.
- **Symptom:** One of 6 nodes was stopped for 90% of 5 s. It was still degraded 75 s after its last stall.
- **Causes:** The log of each round showed two. A simulation in which 3 other nodes of 24 stalled every 10 s showed two more: a node stayed degraded for over 60 s after its stalls.
  1. Readmission also required that the node was no outlier of the selection. That test counts a late node's stalls threefold for 60 rounds, and again under each new root. So a node that stalled for 1.5% of the time, beside others at 1.4%, was an outlier in 26 of 28 rounds.
  2. An older one: a fifth of the probe rounds failed, and each failure cancels 4 passed rounds. In 2 of the 3 failures whose links were logged, a link without probes had 3 or 4 heartbeats, of which one had waited for 12 to 16 ms. The node's own CPU probe blocks its event loop for 30 ms, and its large probe fills its link. The mean of those few was multiplied by the workload's message rate.
  3. Only the root ended the 12 steps of a handover, in which no round counts. So each new root began them again.
  4. A probe to a stalling peer failed the round of the probing node.
- **Fix:** Readmission compares the node's stalls without that weight. The weight only decides whether a late node gets tiles. A link with fewer messages than the small probes make counts only with its own delays. Every node follows the handovers. The probes avoid late nodes, and a link to a late node is not charged to a degraded one.
- **Result:** The script readmitted the node after 12, 24, 10 and 18 s, on 4 cores of a loaded host.
- **Limit:** A peer that stalls without being late still fails the probes to it.
- **Cost:** None.
- **Tests:** `DegradedClusterTest.NodeThatAgainStallsNoMoreThanTheOthersIsReadmitted`, `RepairedNodeIsReadmittedAlthoughTheNextNodeStalls`, `NewRootDoesNotWaitForAHandoverThatHasEnded` and `WaitAnalyzerTest.OneDelayedHeartbeatFailsNoProbeRound`.
