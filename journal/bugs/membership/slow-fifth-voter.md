# With one very slow disk, 5 nodes did not survive 2 losses

- **Found by:** a model tester of membership, as a stall of 60 to 80 s whose reason named a dead node's disk.
- **Symptom:** On 5 real processes, each sync of one node took 1 or 2 s, and 2 others were killed. If the coordinator was among them, the run paused until `recover`. Otherwise it stalled as reported.
- **Cause:** A voter that was 3 s behind lost its vote even without a replacement, and 4 voters tolerate one loss. It never regained the vote, because a standby had to catch up with acknowledgements that did not wait for it. The reason listed every late voter, also an evicted one, and not the standby for which the log waited.
- **Fix:** One of 5 voters without a replacement gets 15 s, after which storage also takes a disk for stalled. A second tester showed that syncs of 2 s exceed that within a minute, so a late sync now extends it to 60 s. That alone failed on real processes, where the first sync already queues behind the records, so the degraded mark does the same. Acknowledgements wait for an irreplaceable standby that has synced its addition. The reason names members only.
- **Cost:** A cluster of 5 commits at the pace of such a disk: about 1 step a second instead of 90 in that run, and 1.4 instead of 9.3 in the second tester's, with syncs of 1 s. A disk that fails or hangs holds its commits for 15 s instead of 3 s, and for 60 s if it was slow before. A third tester measured that, and saw a pause reason that asks for a writable disk meanwhile. Both are [fixed](failed-voter-disk-counted-as-slow.md). A cluster with a spare voter is unaffected (`SpareVoterReplacesAVerySlowDiskAtOnce`).
- **Unchanged:** After the losses, every commit needs the slow disk. The first took 33 s with syncs of 1 s, and 57 s with 2 s, because two voter changes, two epochs and the repair queue on it. A disk that exceeds these times counts as a third failure, and `status` does not warn that 4 voters remain.
- **Failed attempt:** Readmitting the degraded node in the epoch of the evictions removed the second epoch, but the first commit still took 14 s in the simulator. The voter changes took 4 s, and the records of the uncommitted steps, which all need the slow disk, and their commit took the rest. It was dropped.
- **Counted again:** Of 12.9 simulated seconds with syncs of 1 s, the two voter changes take 3.6 s, the wait of the new segments for the control files 2.1 s, one batch with the records of 8 steps and the repair 5.8 s, and the commit 1.4 s. That disk commits every 5 s in the steady state too, so the goal of 10 s leaves 5 syncs for two changes and an entry. Two changes were measured over 8 seeds, and removed: deferring sync marks, stamps and history during a change of members gained 0.4 s on average, since the health probes fill the same queue, and the readmission in the same epoch 0.1 s. Both are in the commit "Shorten a change of members on slow disks and links". Untried: a bound on a disk's batch, which would bring the first commit forward but not the later ones.
- **Related:** Another tester saw a pause of 75 to 125 s that blamed a healthy disk, after a voter had restarted while 2 disks had failed. The simulator now names only failed disks. The length of that pause had [the same cause](failed-voter-disk-counted-as-slow.md).
- **Rejected:** A restart from 2 of 4 voters is unsafe: a coordinator among the other 2 can shrink the voters and continue. A vote without a part in acknowledgements would break the guarantee of `recover`.
- **Test:** `FailoverTest.FiveNodesWithAVerySlowDiskSurviveTwoLosses`, `VoterWithAVerySlowDiskKeepsItsVoteThroughABacklog`, `NodeWithAVerySlowDiskBecomesTheFifthVoter` and `PauseNamesTheDiskOfTheReplacementOfADeadVoter`.
- **Expected to fail:** `FirstCommitAfterTwoLossesTakesFewSlowSyncs` (13 s in the simulator, with syncs of 1 s).
