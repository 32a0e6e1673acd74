# The direct Fourier solve committed 2.4e12 for a region without a solution

**Found by** a model tester of documented limits. Faces with b = 0 cut a region with a source off from the Dirichlet
walls.

**Cause.** The survey looks at whole planes, so only a pivot could reveal it, and the threshold was too small, as for [a
singular line](singular-line.md).

**Fix.** The same running bound. A test of whole lines would have missed this case. The solve then falls back to
multigrid, which reports its residuals.

**Test.** `IsolatedRegionWithoutSolutionFailsTheDirectSolve` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and
passes now, as does the original reproduction.
