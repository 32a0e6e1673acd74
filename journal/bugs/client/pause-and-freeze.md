# The page misdated a loss and misnamed a freeze

**Found by** a review of the dashboard. A node whose loss paused the run was listed as lost at its return, and a freeze
of all nodes counted as repeated tasks.

**Cause.** Events came only from views, and a paused run has none. A frozen node left its absence to the other nodes to
count.

**Fix.** Such a loss is dated at the start of the pause. A node that outlasts its own freeze counts it as absence of all
members.

**Test.** `test_loss_that_pauses_the_run_is_dated_at_the_pause` and `TelemetryTest.FreezeOfAllNodesCountsAsAbsence`.
