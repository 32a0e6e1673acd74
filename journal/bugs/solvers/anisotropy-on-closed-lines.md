# An elliptic solve stalled with strong anisotropy along a closed axis of a refined mesh

**Found by** a model tester of the mesh library. With b = {1, 1e6} and a periodic strong axis, the relative residual was
0.999 after 200 cycles, and the step failed.

**Cause.** The gathered matrix omits the interpolation along coarse-fine interfaces. Its solution is close to the true one,
but the omitted terms times the strong b give it a residual far above the source. The outer iteration minimizes the
residual, so it rejects such a direction. The same happened at jumps of b by 1e6 or more.

**Fix.** If the iteration stalls and cannot start again with more cells gathered, the root solves its level with GMRES on
the full equations. The algebraic cycle is a left preconditioner, so GMRES minimizes about the error, not the residual. The
outer iteration still decides convergence. If 16 such cycles stall too, the cheap cycles resume.

**Attempts that were not enough.**

- GMRES alone left 5 of 400 random problems unsolved, all singular. Rounding errors of the large fluxes gave their residual a
  mean of up to 5e-7. Cycles with GMRES now remove it.
- Keeping the stored directions made 1 of 2,000 fail that had converged before. They had lost their orthogonality in the
  stall, and are now dropped after it.

**The lead that 3% of random problems do not converge** is reproduced, with a new generator: 2D and 3D, 1 to 4 levels, all
walls, and anisotropy, jumps or noise in b of up to 1e8. Before, 183 of 2,000 failed. Now none of 5,000 does. Of the 1,817
that converged, 7 stalled on the way; they now take fewer cycles and have other last digits. The others kept their cycle
count and all digits of their norm. The original case takes about 35 cycles, also with 320,000 cells, and 57 with 2.9 million.

**Cost and limits.** A cycle with GMRES runs up to 124 algebraic cycles on one core and holds 31 more vectors, so a problem
without a solution takes longer to fail. Every solve stores the gathered equations once more. Rounding limits the accuracy
of such problems: with a contrast of 1e8, the squared norms from two iteration paths differed by up to 1e-6, and by 1e-3 for
a = 1e-3 without a Dirichlet wall. Problems that converged before differ similarly.

**Tests.** `StrongAnisotropyAlongAClosedAxisConvergesOnARefinedMesh` and `StallAfterALossOfOrthogonalityEnds` in
`src/solvers/conditioning_test.cpp`.
