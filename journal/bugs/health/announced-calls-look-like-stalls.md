# Waits for a call's witnesses counted as a slow CPU

- **Found by:** a model developer, on [407 machines](../../long-tail.md#a-fifth-of-the-machines) after a recomputation.
- **Symptom:** In the 8 steps after it, 13 nodes were degraded in 6 epochs for a CPU that took 3.6 to 6.2 times as long as the median.
- **Cause:** Every call of those steps is announced to two witnesses, because a fatal task may have caused the loss. The worker waits for a reply inside its job. The health monitor takes a job without CPU time for a stall, so a node with slow witnesses had a slow CPU.
- **Fix:** That wait counts as idle time of a recovery, also in the report. On 399 machines, no node was then degraded for a slow CPU. But the selection took the new idle time for the cost of stalls, and made 30 more nodes late. So it now omits the idle time of recoveries.
  That second change ran only in tests.
- **Cost:** 4 bytes in a health sample.
- **Tests:** `RecomputationTest.AnnouncedCallsAfterItMakeNoCpuSlow` and `LateNodeSelectorTest.IdleTimeOfARecoveryMakesNoNodeLate`.
