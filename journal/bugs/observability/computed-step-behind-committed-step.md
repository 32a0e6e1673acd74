# `nudge_computed_step` is lower than `nudge_committed_step`

**Found by** a model tester of the clients. The manual offers their difference as the lag of storage. In a healthy run
with 40 steps per second, 7 of 8 scrapes gave a negative one, down to -55 steps. The true lag is from 0 to 6 steps.

**Cause.** `write_totals` takes the computed step from the counters, which are summed every 1 to 3 s, and `write_status`
takes the node's current committed step. The timeline and the trace service use the maximum of both.

**Fix.** The metric is the maximum of both too. A lag that is shorter than the age of the counters still shows as 0.

**Test.** `test_computed_step_metric_is_not_behind_the_committed_step`.
