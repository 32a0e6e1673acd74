# Random combinations of mesh features

## Problem

Most wrong answers of the mesh library came from a pair of features that each had tests: a weight and a solve, a wall and a
Runge-Kutta stage, `is_admissible` and a flux correction. `feature_combination_test.cpp` draws combinations, but only in 2D, with one weight,
and without solvers.

## Design

`RandomMesh` (`src/solvers/testing/`) draws the dimension count, 2 to 12 cells per patch and axis, the refined axes, up to 3 levels of random
regrids, walls, a connection with or without a twist-shift or transform, and a product of cylindrical, spherical, exponential and periodic weights. `RandomScheme` draws the
integrator, subcycling, interior tasks, and a loop or a retry around them. `random_transport_test.cpp` and `random_solve_test.cpp` check
properties that need no second implementation:

| property | catches |
|---|---|
| The weighted integral is constant, and a reduction gives it. | An ignored weight, a lost flux. |
| Upwind advection of a cold gas stays in its convex cone, in ghost cells too. | An interpolation or correction without `is_admissible`. |
| Fractions keep their sum; implicit conduction keeps its range. | Limiters that disagree, or are missing. |
| A linear steady state stays exact with Dirichlet, Neumann and Robin walls. | A lost wall condition. |
| The error of a manufactured solution falls with the cell size as for second order. | A weight in the wrong term. |
| Shared faces are equal, and `kConstant` keeps the divergence. | A regrid that splits faces. |

The default seeds take 13 s of CPU time. `NUDGE_FIRST_SEED` and `NUDGE_SEED_COUNT` select others, and each failed seed prints its draws.

## What they found in fixes that had passed their own tests

| bug | failed seeds |
|---|---|
| The common limiter left a sum of fractions off by up to 0.085. | 77 of 300 |
| A flux correction failed the step inside an attempt that `add_retry` then rejects. | 9 of 1,000 |
| Stiff planes on a mesh refined along their normal lost up to 26% of their energy. | 2 of 2,000, one of them by 7% |
| Repeated regrids of patches of 4 cells amplified the rounding errors of a linear state, to 3e-5 in 64 steps. | 2 of 7,500 |

The last two show that the default count is no proof. Run some thousands of seeds after a change to a transfer or a solver. About one seed
in 10,000 still fails: on stiff planes (b = 1e9) the energy drifts by up to 6e-8, and the limit is 1e-8.

## Expectations that were wrong

- A linear solution is not exact in a weighted elliptic solve: a face between levels mixes the coarse and fine conductances (errors near 1e-3).
  Those meshes use a constant.
- A solve with b on cells is probably of first order at an inhomogeneous Neumann wall, where it takes the b of the adjacent cell. The error fell by
  1.5 to 2.9 per doubling in 15 of 1,000 seeds. The test's b has no gradient there.
- An average is not exact if the weight varies along another, refined axis. It has a truncation error of up to 5e-3.
- On the coarsest meshes the error of transport fell by only 1.0 to 3.0 per doubling in 1% of the seeds. Three more doublings of 6 such seeds
  gave factors of 4.5 to 19, so the test tries one more before it fails.
- I first took a linear state that was off by 3e-11 for rounding, and raised the limit to 1e-9. It was the start of the amplification above.
