# One isolated node's `--max-pause` stopped a healthy run

- **Found by:** a model tester, on real processes.
- **Symptom:** If the link returned within 3 s of the limit, all nodes exited with 75.
- **Cause:** The node queued a stop, and waited 3 s for a log that could take it.
- **Fix:** Without a log, the limit ends the node at once and queues nothing.
- **Cost:** None.
- **Test:** `ShutdownTest.ExitWithoutTheLogLeavesNoStopRequest`.
