# A max_dt of 0 skipped the duration

**Found by** a model tester of the numerics. With a lagged CFL limit, the first calls did not advance, while the other
operators of a split step did.

**Cause.** A `max_dt` of 0 ended the call, whatever its duration was.

**Fix.** The two contradict each other, so the step fails and names `initial_value`. Ignoring the limit could be
unstable.

**Test.** `RefusesADurationIfMaxDtIsZero`.
