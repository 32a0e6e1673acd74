# An implicit step overshot at faces between levels

**Found by** a model tester of the numerics. A steady temperature from 0.01 to 1 became -0.11 to 1.12, and with a
conductivity of T^(5/2) the run failed.

**Cause.** The input of the implicit rate had `kQuadratic` in place of `kLimited`, to keep it smooth.

**Options.** The Krylov iterations for T^(5/2) conduction on 32^2 root cells and two levels, without a preconditioner,
in two calls that cover 0.3 each:

| ghost cells | cos x cos y | cos x | Gaussian | jump |
|---|---|---|---|---|
| `kQuadratic`, as before | 1,392 + 180 | 1,854 + 268 | 1,053 + 316 | fails |
| `kLimited` | 6,890 + 9,441 | 11,022 + 16,074 | 1,060 + 319 | 2,847 + 1,344 |
| **`kQuadratic` where the two differ by under 0.3%, `kLimited` above 1.2%** | 1,386 + 210 | 1,854 + 268 | 1,151 + 342 | 2,872 + 980 |

The plain limiter passed every test, and looked free in the example. But a symmetric extremum lies exactly on one of its
kinks, where the difference quotients are not linear in the direction. Two options were rejected on paper. A limiter
that lags by a step is of first order. A Jacobian from `kQuadratic` under a limited residual converges only linearly.

**Limit.** A jump of under about 3% of the value still overshoots, by 0.3% in the ghost cells. A positive state keeps
positive ghost cells, to within the absolute tolerance.

**Cost.** Those ghost cells are prolonged twice. Not timed. A smooth state keeps its former values.

**Tests.** `KeepAJumpAlongAFaceBetweenLevelsWithinItsRange` and `GiveASmoothStateNoLimiter`.
