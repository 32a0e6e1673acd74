# Well-conditioned lines that are not dominant were refused as singular

**Found by** a comparison of 10,000 random line solves with 48feb99. 283 of 1,000 implicit central advection lines and 45 of 1,000
Helmholtz lines were refused, which 48feb99 had solved to 1e-8 or better. The [fix of singular lines](singular-line.md) caused it.

**Cause.** `propagate_magnitude` adds the coefficient of the far neighbor. In rows that are not dominant, that overestimate
multiplies from cell to cell.

**Fix.** It counts only in dominant rows. 1 of those 328 lines is still refused.

**Failed attempt.** That alone missed 3 more of 4,000 singular lines. The root now compares such pivots with 8 times their bound.

**Open.** The bound is an estimate for such rows. As before, one singular advection line gives values of 2e15, and 6 lines of 4
cells that were generated as resonant give values of order 1. Small pivots and ill-conditioned advection can still be refused
where 48feb99 kept some digits.

**No bug: dominant lines beyond a stiffness of 1e14.** A model tester reported one that 48feb99 had solved. The comparison had 113
such elliptic problems, and the errors of 48feb99 were 0.008 to 100 for solutions of order 1. They stay refused. Row sums would give their
pivots, but the rounding of a source of mean 0 would then dominate the solution without an error.

**Tests.** `LongWellConditionedNonDominantLinesAreSolved` was seen to fail without the fix. `SingularNonDominantLinesAreErrors`
checks the opposite case. `EverySingularAdvectionLineIsAnError` is expected to fail.

**Superseded** by [pivoting](../../line-pivoting.md), which closes the open cases. Their tests now pass or were replaced.
