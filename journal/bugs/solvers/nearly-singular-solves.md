# Nearly singular solves were wrong or failed

**Problem.** With a = 1 and b = 1e12 between Neumann walls, a solve did not converge. With a = 1e-6 and a contrast of 1e6, it ended
with a true residual 377 times the documented bound. The mean of a solution could be off by percents.

**Measurement.** 1,493 random problems: 2D, 3D and planes, up to 3 levels, a from 1e-12 to 1 or 0, b up to 1e12, contrasts up to 1e8,
anisotropy up to 1e7, insulating strips, and three kinds of guess. *Wrong* means that the integral of a u - f in a closed region exceeds
1e-8 of its terms, or that the true residual is over 5 times the bound. The residual was checked on uniform meshes only.

| version | wrong | failed | mean cycles |
|---|---|---|---|
| before | 65 | 233 | 19.4 |
| constant modes and the test of the true residual | 7 | 40 | 20.2 |
| and row sums in the algebraic multigrid | 0 | 40 | 20.1 |
| and [the last resort of the limiter](negative-conduction.md), and the rounding of both parts of u | 0 | 34 | 20.0 |

The final version, on 2,973 new problems: 80 failed, one had an integral of 2e-8, and one direct solve a residual of 5.9 times the bound.

**Constant modes.** The image of a constant is the row sums s. If their sum is below 0.1 of the median conductance, the solve takes
f - c s with c = sum(f) / sum(s), removes the s-weighted mean of each direction, and adds c. The images are not corrected for these means.
Instead the root removes the residual's sum in each cycle, which is the same, and needs no further inner product. Singular planes use
the same code with the volumes as weights.

**True residual.** A stiff solve, or one of over 16 cycles, ends with one exchange and one round trip that compute f - A u. It is accepted
within the tolerance plus eps |diagonal u|. A stiff solve refines once even below that, because the rounding of u can hide a smooth
residual. Other solves take no further round. One refinement left errors of 5e-5 in the energy of 4 of 3,000 conduction problems with b
of 1e11 and 1e13. So there are three if the rounding exceeds 1e-6 of the source, and the largest error is 6e-8.

**Row sums.** Disconnected regions have a mode each, which the survey cannot see. The algebraic multigrid took a diagonal below 1e-14 of
its terms for a null space, and one mean was off by 5% with a residual at rounding level. Such a diagonal now comes from row sums, and the
limit is 1e-24. Other diagonals keep their bits.

**A mistake on the way.** Two more work blocks moved the id of the stored gather tree of each later solve, so stored runs of the edge
example would not have resumed. Its digest showed it. `KeepsTheBlockIdsOfTheStoredGatherTrees` now guards the ids.

**Full steps.** All 34 failures have several such modes, from disconnected regions or from planes that are split by a refinement, and
a L^2 / b of at most 1e-10, nearly all 1e-12 or less. The rounding of a direction's constant then has an image as large as the source.
I thought that a fix would have to label the regions. But the directions are right: only the minimal residual refuses them, with a
step of 0. That image sums to 0 in each region, so later cycles remove it. A stiff solve whose GMRES has stalled now takes steps of
length 1, until those stall too. The table has the failures among 600 random problems in 2D and 3D, with a near 1 and up to 3 levels.

| largest b | 1e11 to 1e14 | to 1e17 | to 1e20 | to 1e23 | above |
|---|---|---|---|---|---|
| regions, before | 11 of 60 | 56 of 62 | 62 of 64 | 59 of 60 | all |
| regions, full steps | 0 | 0 | 2 | 39 | all |
| split planes, before | 1 of 22 | 16 of 16 | all | all | all |
| split planes, full steps | 0 | 3 | all | all | all |

In 1,200 more from 1e13 to 1e23, the mean of a region is within 1.3e-10 of the exact one, and that of a plane within 2e-8. Among 1,200 with
contrasts of up to 1e10 the failures fall from 372 to 51, and no solve fails that converged before. Such a solve first spends up to 48 cycles
on stalls. A solve that never gets there keeps its bits.

**Still open.** Beyond that, the algebraic multigrid takes the modes for a null space. A limit of 1e-29 in place of 1e-24 solves regions up to
about 1e25, but accepts errors of 2e-6, because the rounding of the residual's sums then exceeds the source. A failed step is better, so
`ConvergesForDisconnectedRegionsAtAnyStiffness`, with b = 1e30, is still an expected failure.

**Cost.** In instructions of `reference`, with the bounds of the solution: 1.1% of the blob example and 0.3% of the edge example. Their
digests did not change.

**Tests.** `src/solvers/nearly_singular_test.cpp`.
