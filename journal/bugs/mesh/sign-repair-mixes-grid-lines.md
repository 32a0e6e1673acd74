# The repair of a sign moved amounts between grid lines without a flux

**Found by** a model tester, in a review of [the signs of subcycled stages](subcycled-stages-undershoot.md).

**Symptom.** A field is carried along x alone, as along field lines, by a third-order upwind scheme in a subcycle. The integrals of its rows changed by up to
6e-4, and cells without any flux by 1e-3. Before, the rows were conserved to 7e-16. A signed field with first-order upwinding had 1e-5.

**Cause.** The part of a flux correction that changed a sign was spread over the whole patch.

**Fix.** It moves only along the axes whose faces have a correction, to cells within 3 of those that lost their sign. The rest returns to the fine patch, as
before. Only what the lines of that patch cannot take either goes to neighboring lines.

**Options.** The first column has 540 random programs with transport along x. The second has 400 with an oblique flow, diffusion and a scheme that is positive.

| option | a row's integral changes | a stored value is below -1e-12 |
|---|---|---|
| no repair | 0 | 79, down to -5.6e-3 |
| the whole patch | 29 | 0 |
| all axes, within 3 cells | at least 26 | 0 |
| lines only, within 2, 3 or any number of cells | 0 of the 180 of third order | 3, 2 and 2, down to -7e-9 |
| **lines within 3 cells, then neighboring lines in the fine patch** | 0 | 0 |

**Limit.** The repair does not know the fluxes inside a patch. So it can cross an internal wall within those 3 cells, and its last step can still mix lines.

**Cost.** Each corrected face is scanned for a flux other than 0. The rest runs only in a patch that lost a sign.

**Test.** `KeepsTheIntegralOfEachRowWithoutAFluxBetweenRows` fails without the fix.

## Components with different axes

**Found by** another model tester, in a review of that fix. One component moved along x and another along y, like two beams. In 2 of 24 random programs, the rows of the first
exchanged up to 2e-6, against 2e-17 without any repair.

**Cause.** The axes with a correction were collected over all components.

**Fix.** Each component has its own axes, and those 24 programs keep their rows to 2e-17. Components that move by the same shares, because they look related, still use all of their axes.

**Cost.** One small allocation for each corrected patch of a subcycle with stages.

**Test.** `KeepsTheIntegralOfEachRowBesideAComponentThatCrossesRows` fails without the fix, by up to 2e-4.
