# One row that is not dominant disabled the corrections of all gathered lines

**Found by** a model tester of the mesh library, as a lead. Stiff dominant lines on a refined mesh had errors of up to 2e-9 instead of 2e-14.

**Cause.** The [correction passes](stiff-direct-solves.md) need every row sum, and such a row has none.

**Fix.** Its residual uses the sum of its coefficients. The rounding errors of dominant and other pivots are kept apart: the
former decide on the corrections, and the latter only widen the tolerance for a stall.

**Test.** `StiffLinesStayAccurateBesideNonDominantRows` was seen to fail without the fix.
