# A stiff line solve with a source of mean 0 failed on a refined mesh

**Found by** a model tester of the fix in `journal/bugs/solvers/stiff-direct-solves.md`, which caused it. u - b u'' = cos(4 pi x) (1 + y) between
closed walls failed with "has not converged" from b = 1e5. So did periodic lines and tridiagonal solves.

**Cause.** The residual has a rounding error of eps |source|, so corrections stall at about eps |source| / a. The stall tolerance
was 1e-10 of the solution, which is only about source / (b k^2) here.

**Fix.** A stalled correction is also accepted within `estimate_correction_error`: the solution of the same equations for 4 eps times
the absolute terms of the residual. Rounding the source changes the exact solution by a similar amount.

**Failed attempt.** That bound alone left 2 of 9,820 random cases failing: periodic one-sided equations with a coefficient of 1e10,
which amplify the rounding of the interpolation terms to 3e-9 of the solution. The estimate now includes it.

**Rejected.** The former tolerance at the last pass grows with the stiffness for every source, so it could accept a wrong answer.

**Cost.** Two more substitutions in a stalled pass that misses 1e-10. Not timed.

**Tests.** `StiffLinesWithAZeroMeanSourceConverge` and `StiffOneSidedPeriodicLinesConverge` in
`src/solvers/conditioning_test.cpp` were seen to fail without the fix.
