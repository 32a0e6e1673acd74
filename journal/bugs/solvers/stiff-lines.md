# A stiff line solve failed on a refined mesh

**Found by** a model tester of the mesh library. Implicit conduction with a stiffness of 2e9 ended with "has not
converged at the faces between levels".

**Cause.** The passes had to agree to 1e-13, which is below the rounding error of one pass of a stiff system.

**Fix.** They also end when the change no longer falls and is within the rounding error that [the bound of the
pivots](singular-line.md) gives. A larger fixed tolerance would have cost well-conditioned solves their accuracy.

**Test.** `StiffLinesConvergeOnARefinedMesh` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and passes now, as
does the original reproduction.
