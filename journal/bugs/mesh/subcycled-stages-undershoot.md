# Subcycled stages make an advected front negative

**Found by** a model tester, in a review of [the bounded stage correction](stage-correction-loses-positivity.md). Open.

**Symptom.** A disc of 1 on a floor of 0 crosses a face between two levels, with an upwind flux, a diffusivity of 0.01, the
SSP method of third order, 0.8 of the stable dt, and default field options. On 3 nodes the smallest stored value of 14 steps is
-6.3e-5. It is 0 without the subcycle, with `is_admissible`, and at 3b5c6a5, so the correction has brought this case.

| 527 random programs of that kind | with a negative value |
|---|---|
| 3b5c6a5 | 16 |
| with the bounded correction | 4, of which 3 were negative before; down to -2.7e-3 |

They had 2 or 3 levels, Heun's method, three stages or sweeps, and `kLimited` or `kConstant`. No total changed by
more than 1e-13. So the correction stays.

**Cause,** by reading. The stage that a fine patch sends to a coarser one is extrapolated to twice its dt, which is negative
ahead of a front. The correction changes the values from which that is computed. No fix was tried.

**Test.** `KeepsAnAdvectedFrontPositiveInASubcycle` is an expected failure. The other test of its file has the two remedies.
