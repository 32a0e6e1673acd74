# dt overflowed at a steady state

**Found by** a model tester of the numerics. Without `max_dt` or `duration`, step 478 failed with an infinite dt.

**Cause.** dt grew fivefold per step without a bound.

**Fix.** The step raises dt to at most 1e100. This costs nothing.

**Test.** `KeepsTheTimeFiniteAtASteadyState`.
