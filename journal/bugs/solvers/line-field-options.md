# Line solves and axis sums ignored the options of their fields

The tests are in `src/solvers/line_features_test.cpp`. Those of the fixes below were seen to fail without them.

## volume_weight

**Problem.** Tridiagonal diffusion of a field that is weighted by the radius changed its integral by 0.6% in one solve. An average
along the radius was unweighted.

**Fix.** Both take a `Weighting`, [as elliptic solves do](volume-weight.md). Multiplying a tridiagonal equation by the weight changes
nothing, so `kApply` scales each off-diagonal by the weight of its face over that of its cell, and keeps the row sum. Keeping the column
sums would suit conservative advection better, but needs the neighbor's coefficients.

Where the weight varies only across the lines, the coefficients need none, but a coarse cell's ghost value was the plain mean of its
fine neighbors. It is now their weighted mean, with any `Weighting`. Refusing that case would have offered two options with one effect.

## The range of the inputs

**Problem.** The slope between coarse lines was unlimited. In 600 random elliptic line solves with b from 1e-4 to 1e3, 128 left the
range of the source, by up to 0.28. An axis sum extrapolated in the outermost cell of a tile, so a ramp that ends there overshot by 3%.

**Fix.** Lines with a maximum principle have limited slopes, and a sum's interpolation stays within the range of the inputs of its
gather tree. None of 2,400 solves with b from 1e-4 to 1e17 fails or leaves the range by over 1e-11. A solution with
`Prolongation::kQuadratic` stays linear in the source, for Krylov methods.

**A bug of that fix.** A larger sweep, with a disc where b differs by 1e3 to 1e5, had 8 of 16,500 solves whose passes did not converge.
Their change shrank by 0.01% to 0.4% per pass, or grew. After 200 passes the slopes are now only bounded, and after 400 they are 0.
16 solves reach the first stage, 9 the second, which is of first order, and none fails. Switching after 60 and 150 passes gave 41 and 16.

## Components

The first limiter acted on each component alone, so three steep mass fractions missed their sum by 0.02. Axis sums always had; line
solves had kept the sum, but gave negative fractions. See [components that are solved one after another](../../solved-components.md).

## Stiff elliptic lines

**Problem.** Lines with b / cell_size^2 above about 1e14 a were refused as singular: 373 of 600 problems with b from 1e10 to 1e13.
The row sums of an elliptic line are exact, so its pivots need no such test.

**Failed attempt.** Dropping the test was right on one level up to b = 1e30, but silently wrong on three: errors of 0.2 at b = 1e14 and
5e4 at 1e20. The interpolation terms enter as opposite fluxes, whose rounding shifts a line's mean, which changes the terms again.

**Fix.** Such passes correct their result twice before they compute the next terms. The error is then about epsilon^2 times the
stiffness, so a line with branches is refused above 1e22. Tridiagonal solves keep the limit of 1e14, since their diagonal has
rounded the row sum before the library sees it.
