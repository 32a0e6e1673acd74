# Seeds that were unreachable until their start founded a second run

- **Found by:** a model developer, in the simulator, while fixing [identity-9](replaced-seeds.md). It was then reproduced on 6 real processes.
- **Symptom:** All seeds had been replaced. Their machines dropped packets for some seconds, and the seeds started empty when that ended. They founded a second run beside the voters of the first.
- **Cause:** The voters' notices waited on a link whose retransmissions were up to 8 s apart, and the founders listened for 0.7 s. That time also began with the process, so a seed that started before its network did not listen at all.
- **Fix:** While the link is stalled, `announce_to_address` sends a copy of each notice and announcement on a new connection, which replaces the previous one. The first link stays, so a slow first contact still completes. The founders listen from the arrival of their quorum, and for 2 s, because ARP requests are 1 s apart.
- **Cost:** A first start without `--new-run` takes up to 2 s longer. `run` and resumes are unaffected, and so is `simulate` without `--faults`, whose `--outage` times would otherwise have moved. A voter opens 2 connections a second to a silent first seed.
- **Rejected:** Only listening longer would add 10 s to a first start, and depend on the kernel's backoff.
- **Test:** `FoundingTest.EmptySeedsThatWereUnreachableUntilTheirStartJoinTheRun`, `EmptySeedsThatStartBeforeTheirNetworkJoinTheRun`, and `test_replaced_seeds_that_were_unreachable_until_their_start_join_the_run` on real processes.
