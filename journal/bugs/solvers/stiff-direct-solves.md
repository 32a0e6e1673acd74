# Stiff direct solves were silently inaccurate

**Found by** a model tester of the clients. The Fourier solve of u - div(b grad u) = 1 with b = {B, 1} between closed walls was off
by 1e-5 at B = 1e8 and by 0.9% at 1e11. Elliptic lines (4e-4 at b = 1e9) and tridiagonal solves (1e-6) had the same mistake.

**Cause.** The last pivot of a closed line is about the sum of its a. It was computed as a difference of terms of size b / h^2, each
of which had rounded a. On a refined mesh, the interpolation terms also entered the sources as two opposite fluxes of that size.

**Fix.** Both eliminations carry the row sums, which give each pivot without cancellation (Grassmann, Taksar and Heyman).
`select_pivot` takes that pivot where the former one is off by over 1e-11, so well-conditioned solves keep their bits. If the
bound on the pivots' rounding exceeds 1e-10, the passes over the interpolation terms solve for corrections, from a residual in flux form.

**Failed attempt.** With the former stall tolerance, which is that bound, the passes ended early and left an error of 5e-7. It is now
1e-10 for corrected passes, and a solve that misses it fails.

**Rejected.** A fallback to multigrid does nothing for lines. Row sums in every solve change all digests.

**Limits.** Tridiagonal rows that are not dominant, or have an off-diagonal of the diagonal's sign, have no such formula, and are
eliminated as before. The test for a vanishing pivot is unchanged.

**Cost.** One more work array, about 10 operations per cell and 8 bytes per line end. The root also keeps the couplings. Not timed.

**Tests.** `StiffFourierSolveIsAccurate`, `StiffLineSolveIsAccurate` and `StiffTridiagonalSolveIsAccurate` in
`src/solvers/conditioning_test.cpp` were seen to fail without the fix.
