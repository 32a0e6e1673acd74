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

**Test.** `LimitedProlongation.IsAccurateForAHalfSineBetweenWalls` and `AmplifiesNoRoundingErrorAtAWall`. Seen to fail
when linked with the library of 48feb99. `IsAccurateForAHalfSineInPatchesOfFourCells` shows the open part, as an expected
failure.
