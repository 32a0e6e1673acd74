# A resume on slow links can begin with 3 of 7 members

**Open.** It costs only time: no member is evicted, and no step is lost.

**Symptom.** Seen in the simulator, in `LargeEntryTest.ResumeOfSevenNodesEvictsNone`, with an experimental change that sent one more `RouteUpdate` after the first epoch.
That moved the power cut to before step 3 was in the logs. The resumed coordinator started epoch 2 with 3 members and removed voters. It started epoch 3 with all 7
members 0.12 s later.

**Consequence.** The test expects epoch 2, so it depends on the time of the power cut, and an unrelated change can make it fail. `NUDGE_TEST_LOG=1` shows the epochs.

**Cause.** Not analyzed.
