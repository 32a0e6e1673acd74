# A volume weight took prolonged values out of bounds

**Found by.** A model tester of the mesh library.

**Symptom.** A refinement gave a density of -0.0012.

**Cause.** The shift that restores the weighted integral came after the limiter.

**Fix.** The deviations from the weighted mean are scaled back into the bounds, which keeps the integral.

**Cost and limits.** If a weight is not the mean of those of its children, conservation can still move the mean out of
bounds.

**Test.** `LimitedProlongation.KeepsItsBoundsWithAVolumeWeight`. Seen to fail when linked with the library of 48feb99.
