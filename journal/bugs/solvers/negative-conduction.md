# Implicit conduction was negative at faces between levels

**Problem.** A filament of height 1 on a background of 1e-3 gave -0.024 where it crossed a change of level. A coarse cell's value is
interpolated along the face with a central slope, which is unlimited. Of 1,500 random problems with steep profiles, 834 left the range of
their inputs in line solves, and 448 in multigrid and Fourier solves. Now none of the latter does, and the lines do only by rounding.

**Bounds.** Without the interpolation, the solution lies within the range of source / row sum. Scaling a coarse cell's terms so that its
interpolated values stay in that range restores this. A local limiter alone cannot, because a cell at the edge of a patch has no
neighbor there: a slope of 0 would be of first order, and a one-sided one undershoots. Line solves use both.

If a is 0 somewhere, only the sign is kept, since fine cells then add nothing to the range, and a linear solution would be limited. The
same can happen with a tiny a and wall values that vary across the lines. The outermost fine line is then of first order.

**Multigrid.** The Krylov method needs a linear operator. So the limiter acts in the
[test of the true residual](nearly-singular-solves.md), and the linear cycles correct the defect. A solve with faces between levels and a
finite bound always takes that test, which is about half a cycle. One that stays within its bounds ends there. The result is clamped,
which removes the iteration's error beyond the bounds. A Fourier solve cannot limit amplitudes, so it passes to multigrid if its ends
exceed the bounds.

| criterion for the end | failures |
|---|---|
| The residual of the limited equations meets the tolerance. | 3 of 600. Stiff solves stalled at 100 times the rounding. |
| The solution keeps its bounds to the tolerance. Any terms are conservative, so they need not settle. | 1 of 1,500, in a cycle of period 2 |
| The same, and after 32 tests a restart without interpolation, which is of first order at those faces. | 0 of 1,500 |

These problems take 23.6 cycles on average instead of 18.0, and some with a strong anisotropy over 100.

**A bug of that restart.** Stiff planes lost up to 26% of their energy in a random test of conservation. If the 32nd test had a residual
below the target of its round, the restart was taken for convergence, and the emptied solution was clamped to its bound. My own sweep
had no such case. These problems also showed that the limiter's fluxes can be 1e10 times the source, whose rounding then acts as a
source of 1e-7. Such a solve now restarts without interpolation at once.

**Not tried.** Frozen limiter factors in the operator: the gathered level would not match it, which
[stalls anisotropic solves](anisotropy-on-closed-lines.md). Clipping and rescaling the result moves heat between independent lines.

**Components.** A limiter that sees one component changes their sum: see [solved components](../../solved-components.md).

**Tests.** `src/solvers/solution_bounds_test.cpp`.
