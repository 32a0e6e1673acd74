# A volume weight changed constant fields, and ghost cells ignored it

**Symptom.** With the weight r^2 at cell centres, a refinement turned a density of 1 into 0.8 at the origin. Ghost cells
between levels were plain averages of a field whose cells hold weighted means.

**Cause.** A regrid rescales by the ratio of a cell's weight to the mean of its children's, so that the documented integral is
conserved. Nothing bounded that ratio. If it is not 1, no rule keeps both the integral and a constant.

| option | result |
|---|---|
| Define a cell's weight as the mean over its finest descendants. | Rejected without a run: it conserves another integral than the one that programs compute, and costs 4^levels calls per cell. |
| Refuse every ratio that is not 1 to 1e-6. | Written first, then dropped. The edge example samples a tabulated Jacobian at centres, as plasma codes do, and would be refused. |
| Refuse above 1%. | Catches r^2 at the origin, whose 20% does not fall with the resolution. But exp(y) still changes a constant, by h^2 / 32. |
| Refuse above 1%, or above the variation of the values on the patch. | Chosen. |

A second-order rescaling of varying data is within the error of the scheme. For a uniform region it is the only error, so it is
refused there. `volume_weight_tolerance`, 1e-6 by default, is always accepted: it allows for means from a quadrature, and lets a
program keep its former behaviour. The price is that the refusal depends on the data, and can come late in a run.

**Ghost cells.** Restriction is now weighted, and prolonged ghosts have the weighted mean of their coarse cell. They are never
rescaled, since nothing conserves ghosts. The receiver takes the coarse patch's geometry from its id, because the unwrapped position
beyond a periodic boundary can have a negative weight. The shift to the weighted mean moved into the limiter: the former second
limiter read neighbours that a halo message does not have. Flux corrections and the midpoint of a subcycle were already right.

**Cost.** `reference` of the cylinder example, 10 steps: 120.8 to 125.9 million instructions. The edge example, 6 steps: 967 to
987 million, including the common limiter. The old figures are of a unity build, and the new ones are not.

**Not changed.** A plotfile's cells under a finer level hold plain averages. The exporter reads stored steps without the program, so it has
no access to the function. The file also declares Cartesian coordinates, so its readers integrate with plain cell volumes, and only plain averages
give them the same integral on every level. The cells of the run itself are exact; only `--level` replaces some by averages.

**Tests.** `VolumeWeight.*` in `level_transfer_test.cpp`. All but `KeepsAConstantFieldIfItIsACellMean` fail with the former library.
