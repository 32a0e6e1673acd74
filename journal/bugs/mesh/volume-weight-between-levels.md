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

**Cost.** Millions of instructions of `reference` under callgrind, in unity builds of both versions, with all later fixes of the mesh library and
the solvers. A first comparison with an ordinary build was misleading both ways: +35% for the shock tube, whose flux function is then not
inlined, but only +4.3% for the cylinder and +2.1% for the edge example.

| program | d32fc89 | with the fixes | child offsets computed once per restriction | components limited separately |
|---|---|---|---|---|
| `shock_tube`, 60 steps | 6,727 | 6,829 | 6,829 | |
| `cylinder`, 30 steps | 231.6 | 248.1 | 247.3 | |
| `edge`, 18 steps | 2,720 | 3,000 | 2,987 | 2,896 |

The shock tube's increase is mostly in its flux function (75), which the [output check](unwritten-output.md) calls again once per level. The cylinder's
is mostly the weights of ghost cells (9) and the limiter (2.4). In the edge example the common limiter took 101, the output check 63 and the weighted
restriction 54. Its five components are unrelated, so it now sets `limits_components_separately`. The weights could be cached per link, which was not tried.

**Not changed.** A plotfile's cells under a finer level hold plain averages. The exporter reads stored steps without the program, so it has
no access to the function. The file also declares Cartesian coordinates, so its readers integrate with plain cell volumes, and only plain averages
give them the same integral on every level. The cells of the run itself are exact; only `--level` replaces some by averages.

**Tests.** `VolumeWeight.*` in `level_transfer_test.cpp`. All but `KeepsAConstantFieldIfItIsACellMean` fail with the former library.
