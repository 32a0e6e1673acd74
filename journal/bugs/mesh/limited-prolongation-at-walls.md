# The limiter removed smooth slopes at walls

**Found by.** The list of known bugs had it without a script.

**Symptom.** A half sine on 16 cells had errors of percents, and rounding errors of linear data grew with each
refinement.

**Cause.** Any deviation from a parabola, times 32, was subtracted from the slope.

**Fix.** At walls, half the tolerance costs nothing, and monotone data has a tolerance of 1/8 unless it would cross
zero. With 1/3, 8 of 40 oblique shocks got new extrema; with 1/5 none did. A hard limit at zero gave a density of
exactly 0, so it fades out instead.

**Cost and limits.** Partly open: coarser data, and curved data in patches of 4 cells, still lose the slope in the cell
at the wall.

**Second attempt.** Monotone data in patches of 4 cells got the wall tolerance of larger patches. The half sine was then accurate, but 5 of
600 tanh shocks fell below their lower state, against none before. It was undone. `KeepsTheBoundsOfAShockWithFourCellsAtAWall` has those shocks.

**Why no rule is both accurate and bounded.** Let u be the test's half sine, and u0 = 0.098 its value in the cell at the wall. The ramp
max(u, u0), which has a flat foot, has the same value at every coarse cell's centre, so every rule gives both the same children.
For the ramp, neither child may be below u0, and conservation makes their mean u0. So both are u0, which misses the sine by 0.049.
A smoothness test only chooses which of the two is wrong. With 6 cells it has three third differences as evidence; with 4 it has one,
which the foot of a shock passes by chance, so the bound is kept there. Six cells for patches of 4 would need data of a second
patch in each regrid and halo, which was not tried.

**Test.** `LimitedProlongation.IsAccurateForAHalfSineBetweenWalls` and `AmplifiesNoRoundingErrorAtAWall`. Seen to fail
when linked with the library of 48feb99. `IsAccurateForAHalfSineInPatchesOfFourCells` showed the open part, which
[the wall function](prolongation-ignored-wall.md) has since closed.
