# Four cells passed for a parabola

**Found by.** A model tester of the mesh library.

**Symptom.** Refining 0, 1, 1, 0 at a wall gave -0.375.

**Cause.** Four cells allow one smoothness test, which two jumps pass exactly.

**Fix.** They must also be strictly monotone. At walls, errors below half the tolerance are ignored. Doing that at patch
corners too raised the asymmetry of the 3D advection test to 1.26e-13, above its limit, so corners keep their formula.

**Cost and limits.** A smooth extremum within such a patch gets no extrapolated slope.

**Test.** `LimitedProlongation.KeepsItsBoundsWithFourCellsAtAWall`. Seen to fail when linked with the library of
48feb99.

**Rounding errors at corners.** That formula multiplied the third difference by 2^15, even if it was only rounding. One of about 7,500 random
linear steady states then reached an error of 3e-5 in 64 steps with regrids. A third difference below 2^-42 of the value now counts as 0, which leaves the
formula continuous. That seed and 3,000 around it stay below 1e-9 in 8 steps, and the 3D advection test keeps its limit.
`AmplifiesNoRoundingErrorAtAPatchCorner` had 1.2e-9 before.
