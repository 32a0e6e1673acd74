# The limited prolongation ignored the wall function

**Symptom.** A boundary layer 2 cells wide had an error of 0.050 after a refinement, and a half sine in patches of 4 cells 0.049.

**Cause.** The neighbour beyond a wall was extrapolated from the interior, and only for data that passed a smoothness test.
[An earlier entry](limited-prolongation-at-walls.md) showed that no such test can be both accurate and bounded. It overlooked that
the field states its wall condition.

| option | result |
|---|---|
| Always use the wall function's ghost value. | Rejected: the default is `reflect_even`, so linear data would lose its slope at a wall, where it is promised to be exact. |
| The median of the cautious extrapolation, the full one and the wall's value. | Rejected on paper: for a layer of half a cell it gives a slope of 0.134, against 0.187 from the wall's value and the true 0.2. |
| The wall's value replaces the share of the extrapolation that the smoothness test has rejected. | Chosen. It is continuous, and changes nothing for smooth data or `reflect_even`. |

The bound of the children is the value at the wall, not the ghost value. An odd reflection of a positive field has a negative ghost,
and the slope along the wall would then add up to a negative child.

The receiver of a halo calls the wall function, with the coarse cell's coordinates and size, so no message grew.

**Limit.** A boundary kernel needs other fields and a whole face, which the receiver of a coarse halo lacks. Along an axis with one,
the wall function is not used either, since the kernel may replace its values.
[A later entry](prolongation-ignored-boundary-kernel.md) closes that case.

**Tests.** `WallFunction.GivesTheCellAtAWallItsSlope` covers regrids and ghost cells for patches of 2, 4 and 8 cells: below 0.025, where the
former library has 0.098. `IsAccurateForAHalfSineInPatchesOfFourCells` now states its wall condition, and passes.

**The order is unchanged.** Seed 236 of `RandomTransport.ConvergesToAManufacturedSolution` reduces its error by only 2.85 from the first
resolution to the second, which suggested that the changes between levels had lost an order. They have not. Mean errors, with stage fields that state all their options:

| resolution | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| d32fc89 | 5.625e-6 | 1.970e-6 | 2.007e-7 | 1.475e-8 |
| now | 5.618e-6 | 1.972e-6 | 2.007e-7 | 1.470e-8 |

In both versions it is the only one of 400 seeds below 3. At resolution 2, the error is more than 5% smaller than before for 40 seeds, down to a factor
of 0.38, and more than 5% larger for one. That is seed 235, by a factor of 1.28 at resolutions 1, 2 and 4.
