# Flux corrections and twist-shifts ignored `is_admissible`

**Symptom.** Upwind advection at a Courant number of 0.95 gave a density of -0.017 beside a finer patch. A twist-shift of a step from
1e-6 to 1 gave ghost cells of -0.06.

## Flux corrections

The fine fluxes come from sloped ghost values, so two substeps can take more than the coarse cell holds.

| option | result |
|---|---|
| Fail the step. | Rejected: the program is valid, and positive on a uniform mesh. |
| Take the deficit from other cells of the coarse patch. | Rejected: behind a front that patch is empty. The mass is in the fine patch. |
| Blend the two fluxes until the cell is just admissible. | Rejected: it leaves a density near 0 with any momentum. |
| The cell keeps its own fluxes, and the sender takes the difference. | Chosen. |

The receiver of fluxes answers each sender, with an empty message unless it has rejected some. A subcycled sender waits for the answer in its
second substep, after which it needs that neighbour's halo anyway. The returned amount can have moved on by a cell, so a cell that it makes
inadmissible is averaged with the smallest box around it that suffices. That averaging goes cell by cell, so it does not keep mirror
symmetries. Cells that the program's own update left inadmissible are not touched. The same path serves fluxes across a twist-shift.

If not even the mean of the patch is admissible, the first version failed at once. That ended 3 of 300 random programs inside an attempt that
`add_retry` would have rejected. Such cells are now noted, and the step fails only if they are still inadmissible at its end.

**Cost.** Only fields with `is_admissible` pay: one message per level face, and one call per corrected cell. The latency of that message was not measured.

## Twist-shifts

The cubic interpolant is the linear one plus a difference of face terms. Dropping the terms at both faces of an inadmissible cell keeps the
sum of the line, and the order everywhere else. Clamping would not conserve. A regrid clamps its ghost cells as before, but with one factor for
all components, so that their relations hold.

Restriction and the midpoint of a subcycle are averages, which a convex admissible set contains.

`shift_along_axis` had stayed cubic, and gave the same negative values. It now uses the same function. It shifts one component, while the test
needs a whole cell, and the other components of its output may not be written yet. So it shifts all components of the source in a buffer and keeps
one. The calls for the components of a field then lower the order at the same faces. Fields without a test take the former path.
The result's test is skipped if its cell cannot be formed from the source. See `ShiftAlongAxis.*`.

**Tests.** `FluxCorrection.KeepsCellsAdmissibleAndConserves` has 120 random meshes with both bounds, and
`TwistShift.GivesAdmissibleGhostCellsWithTheSameSum` one line. Both fail with the former library.
