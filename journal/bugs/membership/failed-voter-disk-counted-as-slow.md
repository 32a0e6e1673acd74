# The coordinator waited for a failed disk as for a slow one

- **Found by:** two model testers of fixes.
- **Symptom:** On 5 nodes, a slow disk that then failed or hung stalled commits for 60 s, and the reason asked for a writable disk although 4 worked. With 2 failed disks, a restart of a third node paused the run for about 90 s.
- **Cause:** The coordinator saw only that a voter was late. It kept an irreplaceable one for 60 s, and waited 30 s for a majority before it restarted. The failed voters then elected another coordinator, which waited 30 s again, and the next generation kept them for 15 s.
- **Fix:** A server whose log writes have failed for 15 s, or whose disk has completed nothing for 23 s, tells its leader on each tick. That ends these waits, also for a new coordinator. While a slow voter is kept, the reason says so, and that the run continues by itself.
- **Safety:** A notice only shortens timeouts. A removal is still a Raft change that needs a synced majority, and the coordinator's restart is an ordinary crash. No acknowledgement or restart rule reads the notice.
- **Rejected:** A notice at the first error would take the fifth vote for 30 s after a brief lack of space. One after a stall of 15 s would take it from a disk with a backlog of 20 s (`VoterWithAVerySlowDiskKeepsItsVoteThroughABacklog`).
- **Result:** On real processes, the tester's case stalls for 15.7 s with errors and 24.1 s with a hang.
- **Cost:** A disk whose single batch takes over 23 s loses its vote.
- **Not reproduced:** A lead said that `status` shows `running` for 20 s after the disk of the coordinator of 3 nodes hangs. Without this change it showed `paused` after 4.3 s, and `running` once more for 1.5 s after the handover. `ThreeNodesShowAPauseSoonAfterTheCoordinatorsDiskHangs` bounds that at 10 s.
- **Test:** `FailoverTest.FiveNodesContinueWithoutASlowDiskThatFails` and `VoterRestartAfterTwoDiskFailuresPausesBriefly`.
