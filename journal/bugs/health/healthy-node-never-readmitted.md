# A healthy node was never readmitted

- **Found by:** a model tester, on real processes.
- **Symptom:** With short steps or links of 200 Mbit/s, a node that had been slow for 5 s stayed degraded for good.
- **Cause:** The delay of the large probe, per 256 KiB, was compared with that of the workload's small messages, and multiplied by their rate. Also, a root without patches never saw the end of a handover.
- **Fix:** A link with large probes passes if the typical node's bytes would take under 6% of the time at its rate. The small probes still test the latency. The end of a handover also follows the commits.
- **Cost:** None.
- **Test:** `WaitAnalyzerTest.LargeProbesPassIfTheWorkloadNeedsLittleOfTheirBandwidth`.
