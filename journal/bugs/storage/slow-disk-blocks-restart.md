# One slow disk blocked the restart of the log

- **Found by:** a model tester of membership.
- **Symptom:** 5 nodes stayed at `starting the log`, named no node, and ignored SIGTERM.
- **Cause:** Each round needed the synced promise of every intact voter within 6 s.
- **Fix:** After a timeout the slow voters are left out if the others have a quorum. Otherwise the state is `paused` with their names, which lets a stop signal end the nodes, and the timeout doubles. Finishing a round on the first quorum was rejected: it would skip the checks for a rollback.
- **Test:** `RestartTest.MajorityRestartsWithoutTheVoterWhoseDiskIsSlowOrHangs` and `QuorumThatNeedsASlowDiskNamesItAndRestarts`.
