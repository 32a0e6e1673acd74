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
| **Correct only if the state and the first stage have `kQuadratic`.** | Chosen. That prolongation already gives up the range for the order. |

**Cost.** With `kLimited` or `kConstant`, stages are again of first order in dt alone, with a factor that falls with the
cell size. That is the smaller fault, and `IsOfSecondOrderInDtWithALimiter` is expected to fail.

**Test.** `KeepsADiffusingFrontPositive`.
