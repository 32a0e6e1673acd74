# The last progress line showed a false rate

**Found by** a model auditor of the promises, after a stop during a hung task: 4,000 steps per hour, after 1,393.

**Cause.** The totals of a live run include the time since the last commit, and those of an ended run do not.

**Fix.** The display omits a line of the same step whose totals cover less time than the previous line's.

**Test.** `test_progress_rate_does_not_rise_at_a_stop_during_a_hung_task`.
