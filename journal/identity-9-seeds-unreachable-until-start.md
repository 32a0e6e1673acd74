# Seeds that were unreachable until their start found a second run

- **Found by:** a model developer, in the simulator, while fixing [identity-9](identity-9-replaced-seeds.md).
- **Verdict:** Reproduced in the simulator, and open. It was not tried on real processes.
- **Symptom:** All seeds have been replaced. Their machines drop packets for 4 to 10 s, and the seeds start empty at the moment when that ends. They found a second run while the voters of the first run. They join it if they start 20 s later.
- **Cause:** The announcements wait on a link whose connect is pending for up to 20 s, with SYN retransmissions at growing intervals. The founders listen for 0.7 s.
- **Fix:** None. A longer listening time would delay every first start by about 8 s. A new connect for each announcement needs a change of the transport, which must still admit slow first contacts.
- **Test:** `FoundingTest.EmptySeedsThatWereUnreachableUntilTheirStartJoinTheRun`, as an expected failure.
