# Tridiagonal rows that are not dominant lost digits silently

**Found by** a model tester of the mesh library. Reproduced with diagonals of 1e-15 to 4e-11 between off-diagonals of 1: errors of 4e-6 to 0.2.

**Cause.** There is no pivoting, and a pivot was compared only with the terms that it was computed from. A small one added
terms to the next equation that rounded its coefficients away. On a refined mesh, stalled passes were also accepted within the
bound on the pivots' rounding, however large.

**Partial fix.** `check_element_growth` fails the step if such a term exceeds the equation's coefficients by 1e10. Stalled passes
of such rows must agree to 1e-5.

**Open.** Smaller growth still costs digits. The largest error in 1,500 random problems fell from 3 to 2e-3. A lower limit would
fail long runs of indefinite equations, whose pivots are small by chance. Pivoting couples a line's end to both neighboring patches,
which the elimination of branching lines cannot represent. Iterative refinement needs another round trip. Neither was implemented.

**Cost.** About 8 operations per cell. Not timed.

**Tests.** `PivotFarBelowItsOffDiagonalsIsAnError` was seen to fail without the fix. `SmallPivotsKeepTheAccuracy` is expected to fail.

**Superseded** by [pivoting](../../line-pivoting.md), which closes the open cases. Their tests now pass or were replaced.
