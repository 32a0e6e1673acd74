# The correction of subcycled stages makes a positive field negative

**Found by** a model tester, in a review of the fix in [subcycle-first-order-stages](subcycle-first-order-stages.md).

**Symptom.** A disc of 1 on a floor of 1e-6 crosses the faces between three levels, in a subcycle, at 0.6 of the stable
dt of the finest level. The fields have default options. The table has the smallest stored value of 40 steps.

| scheme | before that fix | after it | after it, without a subcycle |
|---|---|---|---|
| SSP Runge-Kutta of third order, conductivity u^2.5 | 1e-6 | NaN in the first step | 1e-6 |
| The same with a constant conductivity | 1e-6 | -1.7e-5 | 1e-6 |
| Upwind sweeps along x, y and x, through two stage fields | 9.8e-7 | -3.5e-4 | 1e-6 |

With Heun's method the stored values stay positive, but the flux function reads -1.2e-5.

**Cause.** `StageCorrection` adds the flux difference of the first stage to every later stage, also to one with another
flux function, and only `is_admissible` bounds the result. The corrected change also enters the ghost cells of the finer
level. The share of each of these two was not measured.

**Options.**

| option | verdict |
|---|---|
| Leave out a cell whose correction is large beside its value. | Not built. It keeps the sign, but no upper bound and no pressure. |
| Keep the corrected value within the range of its neighbors. | Not built. The cell is at the edge of its patch, so smooth data is extreme there unless the message also has the fine values. |
| Remove the correction. | It costs the order in dt for smooth problems too. |
| Correct only if the state and the first stage have `kQuadratic`. | The first fix. With a limiter, stages were again of first order in dt alone. |
| Set each later stage to its time on the line through the corrected first stage. | Not built. That is convex, but wrong with sources between the stages, and for sweeps. |
| **Keep the corrected value between values that are known to be valid.** | Chosen. |

**Fix.** The corrected first stage is a forward Euler step with the fine fluxes, so it has the scheme's own bounds. Any
later stage differs by the order of dt^2 from a point between the start and that step. So the correction may move a cell
only within the range of the start, the corrected first stage, the stage's input and its uncorrected output. What this
cuts off is of the order of dt^2, also at a smooth extremum, where bounds from the neighbors would cut the order of dt.
The first stage itself may at most halve a value of one sign. Components get one common share, unless they are limited
separately. A bound of 0 first gave -7e-19, so the share has a margin for rounding.

The values are stored behind the first stage's boundary fluxes. A new block would change the ids of stored gather trees.

**Order.** The change of the result from 40 to 80 steps, over that from 160 to 320. Second order gives 16.

| prolongation | midpoint method | Heun | three stages |
|---|---|---|---|
| `kLimited` | 16.4 | 13.4 | 16.1 |
| `kConstant` | 16.1 | 16.1 | 16.0 |

With `kLimited` a single halving gives 3.0 to 4.5, presumably because of the limiter's kinks.

**Bounds.** 2,000 random programs with 2 or 3 levels: linear and nonlinear diffusion, upwind and minmod advection, and a
gas of up to Mach 20; Heun's method, three stages, sweeps and the midpoint method; fronts and noise; 0.3 to 0.98 of the
stable dt. A program fails if a stored value leaves the initial range by 1e-12, or a pressure is negative.

| correction | programs that fail | of those, not without a correction | largest excess |
|---|---|---|---|
| none | 130 | | 2.1e-2 |
| unbounded | 202 | 146 | 8.4e-2 |
| bounded | 37 | 2 | 4.0e-3 |

I expected no failure without a correction. Nearly all are advection. The stage that a fine patch sends to a coarser one
is extrapolated to twice its dt, and reaches -0.44 at a front, which only `is_admissible` prevents. A sender cannot tell
that front from a smooth change of sign, so this fix left that. The two new failures are -2.5e-4 and -6e-6, in upwind
advection. [A later fix](subcycled-stages-undershoot.md) removes both kinds.

**Limit.** A source term between the stages can move a stage out of that range, and the correction is then partial.

**Cost.** Fields with a limiter now pay the message and the stages of the correction too. Not timed.

**Tests.** `IsOfSecondOrderInDtWithALimiter` fails without a correction, and `KeepsADiffusingFrontPositive` with an
unbounded one.
