# `drain` did not move the checkpoint

**Found by** a model tester of membership, and one of clients' records. After 3 nodes were replaced within one
checkpoint interval, all nodes restarted from the last commit.

**Cause.** The audit needed nothing of a checkpoint's segments, so the drain completed without them.

**Fix.** While a member drains, the audit's scope includes the newest checkpoint. Waiting for the next one instead would
never end in a paused run.

**Test.** `HistoryRedundancyTest.DrainHandsOverTheCheckpoint`.
