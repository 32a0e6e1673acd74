# The root reported a loss after the last step

**Found** on 499 machines, whose nodes exit at different times. The root logged "step 65 is incomplete", while `verify` found 3 copies.

**Cause.** Each exit starts an epoch, and the root audits the remaining members. Three early exits can take a whole replica set out of the count.
Those disks did not answer, which proves no loss.

**Fix.** In an epoch that begins after the end of the run and of its repair, an audit that misses records reports the count as unknown.
This also holds for a failed run. A loss that this root found earlier stays reported, and `verify` reads the directories.

**Rejected.** No audits in such epochs: a node that dies while a slow client still reads would not be repaired.

**Test.** `NodesThatExitAfterTheEndOfTheRunAreNoLoss`, which also checks that the same three losses are reported during a run.
