# A `Rewind` caused a storm of evictions

- **Found by:** a model tester, on real processes.
- **Symptom:** On 499 machines, the loss of a fifth led to 188 epochs and no progress in 105 s. Healthy nodes were evicted, and the status advised `nudge recover`.
- **Cause:** A node queued the entry for its children, and restarted before the queue was written. The others learned of it a few at a time, and each group cost an epoch. Their watchers reported them as silent, but they answered the coordinator, which then blamed the link and evicted the watcher.
- **Fix:** A node restarts 0.1 s after the entry, and any restart flushes the links, as an exit does. A watcher sends its route to a silent peer, which ends any such state within a tick, whatever has caused it. After a `Rewind` the log waits for the members of the last epoch, and not for the dead part of `--nodes`. A process that has been a member names a missing quorum only after the start-up time.
- **Result:** In the simulator, with 100 of 500 nodes lost on the slow network, the restart takes 1 epoch instead of 98, and no link is blamed instead of 127. The next commit follows the `Rewind` after 18 s instead of 114 s, of which the restart takes 5.3 s. With 57 real processes on one host and half of all SYN packets dropped, it takes 1 epoch instead of about 60. Separate machines were not used.
- **Failed attempts:** With the flush alone, 4 of 40 simulated nodes still missed the entry, which cost 4 s and 3 epochs. Two peers can have two links, and the reset of the idle one discards the message on the other. Accepting entries from a former parent changed nothing, for the same reason.
- **Cost:** A restart takes up to 1 s longer if a peer with queued messages does not answer.
- **Test:** `RecomputationTest.AllNodesRestartTogetherAndPromptly` and `NodesThatWaitForTheirRestartingPeersDoNotAskForRecover`.
