# Subcycled stages make an advected front negative

**Found by** a model tester, in a review of [the bounded stage correction](stage-correction-loses-positivity.md).

**Symptom.** A disc of 1 on a floor of 0 crosses a face between two levels, with an upwind flux, a diffusivity of 0.01, the
SSP method of third order, 0.8 of the stable dt, and default field options. On 3 nodes the smallest stored value of 14 steps is
-6.3e-5. It is 0 without the subcycle, with `is_admissible`, and at 3b5c6a5, so the correction has brought this case.

| 527 random programs of that kind | with a negative value |
|---|---|
| 3b5c6a5 | 16 |
| with the bounded correction | 4, of which 3 were negative before; down to -2.7e-3 |

They had 2 or 3 levels, Heun's method, three stages or sweeps, and `kLimited` or `kConstant`. No total changed by
more than 1e-13. So the correction stays.

**Cause.** The first guess was the stage that a fine patch sends to a coarser one. It is extrapolated to twice its dt, and is
negative behind a front. That is a fault of its own, because the flux function reads it, but clipping it removed only 1 of 15
failures. The stored values come from the last flux correction. The fine patch draws on ghost values of the coarse cell's
predicted end, which include an inflow that the fine patch then does not deliver.

**Fix.** `component_signs.cpp` keeps the sign of each component that has only one sign in a patch.

- The part of a correction that would change the sign is spread over the cells of the patch that can take it. If a front has
  only touched the patch, the amount is still in the fine one. So the rest returns there, in the message that `is_admissible`
  uses, and is spread likewise. [A later fix](sign-repair-mixes-grid-lines.md) keeps it nearby.
- An extrapolated stage keeps 1/16 of the stage. That limit may change it by at most 8 second differences, or a smooth zero
  that enters the patch would have an error of first order.
- Components in a linear relation move by the same shares. Others move alone, so that the tail of a tracer changes no gas.

**Options.** 800 random programs with 2 or 3 levels: upwind and minmod advection, linear and nonlinear diffusion; Heun's method,
three stages and sweeps; discs, cones and noise; 1 or 3 components, walls, twist-shifts and regrids; 0.3 to 0.98 of the stable dt.

| option | a stored value is negative | the flux function reads one | largest error of a sum |
|---|---|---|---|
| no stage correction, as at 3b5c6a5 | 72 | 182 | 5e-14 |
| the bounded correction | 15 | 139 | 5e-14 |
| that, with each extrapolated value clipped at 0 | 14 | 19 | 4e-2 |
| the limit of the extrapolation, and spreading in the coarse patch | 5 | 11 | 5e-14 |
| **that, and the return of the rest** | 0 | 7 | 5e-14 |

Mixing the cells toward their mean, as for `is_admissible`, was written and dropped before it ran: a tail of 1e-30 would have
smoothed all other components of its patch.

Of 4,000 further programs, 6 have a stored value below -1e-12. All start from a cone, and are negative without the stage
correction too: that is [another bug](ramp-undershoots-at-patch-edge.md), as are most of the negative reads. In 400 random
gases with shocks, no pressure is negative before or after, and a tracer was in 17 and is in none. No integral changes by
more than rounding.

**Order.** For a sine wave whose zeros cross the faces, the limits change the result by 5.7e-4, 9.7e-5 and 1.1e-5 with 6, 12 and
24 cells per patch. The tests of the order in dt pass unchanged.

**Limit.** Only signs are kept, no upper bound and no pressure. The sender cannot tell an exactly linear ramp that ends in its
ghost cell from a smooth zero, so one such stage can still be negative.

**Cost.** A field without `is_admissible` now has that empty message too, once per coarse substep and face between levels.
The coarse patch copies its values once, and reads them twice.

**Tests.** `KeepsAnAdvectedFrontPositiveInASubcycle` and `KeepsRandomFractionsPositiveWithTheirSumAndIntegral` fail without the
fix. `KeepsTheSecondOrderAtASmoothChangeOfSign` guards the order.
