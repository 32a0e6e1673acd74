# A disagreement on `end_run` was reported only after minutes

**Found by** a model tester. With `--commit-interval 100` the run still showed `running` after 100 s.

**Cause.** The patches that had ended were missing from each survey. The root skips such a survey after 2 s and opens one more step, and the deadlock detector took each step for progress,
until the others were two commits ahead.

**Fix.** From the second skipped survey in a row, the root opens a whole commit interval. The window then fills within a few surveys, whatever the interval. A single skip is unchanged.

Letting the detector ignore the progress of later steps was rejected: its equal job counts are what makes three polls a consistent view of the cluster.

**Test.** `DoNotHideADeadlockUntilADistantCommit`.
