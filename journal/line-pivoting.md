# Pivoting in distributed line solves

**Problem.** A patch eliminated its inner cells without pivoting, and the root did the same with the ends. A diagonal of 2e-10 in a
line of condition 8 gave an error of 7e-7. A Helmholtz line was refused if the inner cells of a patch were resonant. A singular
advection line gave values of 1e16. [Two](bugs/solvers/small-pivots.md) [earlier](bugs/solvers/non-dominant-lines-refused.md) fixes
only moved the thresholds.

## Design

Each whole line, with its branches on finer levels, gets one of three methods.

| method | condition | singular if |
|---|---|---|
| elimination with row sums | dominant rows whose off-diagonals have the opposite sign | a pivot is within its rounding error |
| elimination | the comparison matrix, with its diagonal reduced by 16 epsilon, has positive pivots | never |
| Givens rotations | all others | the condition probe exceeds 1e12 |

**A patch** rotates its inner cells out of all its equations, which leaves 2 equations in its 2 ends and 2 ghost cells. Unlike the block
of the inner cells, those columns are as well conditioned as the line. A dominant part of a line needs no rotations: its two eliminated
equations have the same form.

**The root** factors the ends by a sparse QR, from the finest level to the coarsest. The ghost values at a change of level are unknowns
of their own. Without them, a fine segment would merge the equations of its two coarse neighbors, and a line with many segments would
fill in.

**The probe** is a back substitution with sources of 1 or -1, each chosen to enlarge the result. It continues from the root into the
patches, because a null vector that is concentrated inside a patch leaves both triangular factors well conditioned by themselves.

**Interpolation between lines** is iterated as before. An indefinite line can amplify those terms, so GMRES finds their limit.

There is still one round trip, with the same tasks.

## Options

Only the chosen design was built. The others were rejected by the arguments below, and each counterexample is a test.

- **Rotations for every line that is not dominant by rows.** Rotations are accurate relative to the largest value. Lines that are
  dominant by columns, such as implicit drift and diffusion, would get noise of either sign in their tails, and a growing recurrence
  would be refused as singular. Elimination keeps every digit of both (`KeepsTheDigitsOfSolutionsThatSpanManyDecades`).
- **Each patch chooses its method.** With lower = -2, diagonal = 1 and upper = 0.1, elimination is right between walls and unstable
  on a periodic line. The patches are the same in both (`SolvesAPeriodicLineWhoseLargestCoefficientIsTheLower`). So a patch sends
  both forms, and the root chooses.
- **Partial pivoting at the root.** Its growth can be exponential on periodic block-bidiagonal systems. Rotations have none.
- **Iterative refinement.** It needs another round trip, and cannot repair a resonant patch.
- **The interpolation terms in the QR.** They couple all lines of a patch, 1,024 in 3D, so the factors would be dense.

## Results

720 random problems on 1 to 3 levels, with patches of 2 to 34 cells, agree with a dense pivoted solve in `long double` to 1e-12, or
to 1e-14 times the solution's size where that is larger. They include rows scaled by 1e-120 to 1e120. 900 singular lines are all refused.
7 of the 10 tests of `src/solvers/line_pivoting_test.cpp` fail at d32fc89.

Larger meshes in 2D and 3D, with up to 4 levels, 96 problems of each kind:

| equations | failed steps at d32fc89 | now | same bits as d32fc89 |
|---|---|---|---|
| diffusion (linear interpolation) | 0 | 0 | all |
| dominant, with positive or mixed off-diagonals (2 kinds) | 0 | 0 | all |
| Helmholtz with a smooth coefficient | 8 | 0 | 4 |
| random indefinite | 14 | 0 | 3 |

Instructions per cell and solve in the reference, 8 patches of 32^3 cells, with the runtime's copies:

| equations | d32fc89 | now |
|---|---|---|
| elliptic line | 324 | 310 |
| -1, 3, -1 | 357 | 364 |
| 1, 4, 1 | 342 | 373 |
| -3, 1, 3 (rotations) | 351 | 1,084 |

## Mistakes on the way

- The first version always appended the factors to the work block. Resizing it copied the block, and dominant lines took 9% more
  instructions. I first blamed the test for dominance, whose rewrite gained only 0.5%.
- Dominant periodic lines were refused at a margin of 2.8e-14. That is 8 * 16 epsilon: the allowance for rows without a row sum also
  applied to dominant rows with positive off-diagonals. The comparison matrix replaces it, and a margin of 1e-14 is solved.
- A Neumann wall can cancel most of a diagonal, and the rest keeps the rounding error of the whole. The cancelled part now counts in the
  row's scale and in the pivot tests.

## Limits

A rotated line is accurate relative to its largest value. One whose condition number exceeds 1e12 after the scaling of its rows is
refused, even if a scaling of its unknowns would make it well conditioned. The rotations handle one line at a time, without vectors.
