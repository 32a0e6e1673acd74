# `--from` changed the digests of steps that skip a solve

**Found by** a model tester of the core. With an axis sum in every fourth step, the continued run's digests differed until
the sum ran again. The fields were equal.

**Cause.** A patch keeps its neighbours in the gather tree in a persistent block, which is part of the digest. The conversion
dropped that block.

**Fix.** The configuration names each such block by its axes, tree count and `regrid_interval`. The conversion keeps those
whose names match. Data of 48feb99 has no such entry, so its trees are still found anew.

**Failed.** The first name lacked the number of setup steps, whose regrids the block's stamp does not count. A model tester of this
fix turned `refine_initial_state` on, and the stale tree deadlocked the first solve.

**Test.** `Conditioning.ContinuationKeepsTheGatherTreeOfASkippedSolve` fails without the fix, and
`ContinuationWithSetupStepsFindsNewGatherTrees` with its first form. That test was removed when
[such a continuation was refused](../particles/continuation.md).
