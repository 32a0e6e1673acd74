# Broken links of the first seed paused a resume

- **Found by:** a model tester of documented limits.
- **Symptom:** The first seed reached only one of 4 other nodes, and the run paused although those had a quorum.
- **Cause:** The root of the control tree contacts the voters directly, nothing is relayed before the first epoch, and no other node took over.
- **Fix:** After a round has failed on its links, the root lowers its rank if the others have a quorum without it. Two voters that every quorum needs must still have a link: that would take relaying for Raft before the first epoch.
- **Test:** `BrokenLinkTest.AnotherNodeStartsTheLogIfTheFirstSeedReachesOnlyOne`. `ResumeThatNeedsTheLinkPausesAndNamesIt` shows the remaining limit.

**A bug of the fix.** The constructor read `handover_count_` before its initialization, so a random node could rank last.
`ReplayTest.SeedReplaysARunWithFaults` failed, and Valgrind named the read. The member now precedes `route_`.

**Rejected links.** A model tester of storage found that the resume still hung at `starting the log` if a firewall rejected
the links. A reset removed the joiner and ended the round before its timeout, so the joiner returned without counting as
unreachable. A failed link now counts like a timeout. Tests: `AnotherNodeStartsTheLogIfTheLinksOfTheFirstSeedAreRejected`
and `ResumeThatNeedsARejectedLinkPausesAndNamesIt`.
