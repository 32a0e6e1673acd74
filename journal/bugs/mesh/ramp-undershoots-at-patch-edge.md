# A ramp that ends in a vacuum gets negative fine values

**Found by** a model developer, in the random programs of [the subcycled stages](subcycled-stages-undershoot.md). It needs no
subcycle. Open.

**Symptom.** A field falls linearly by 1 per coarse cell, and reaches its floor of 0 within the last cell of a coarse patch, whose
value is 0.1. Its smallest fine value is -0.15. An advected cone of height 1 got stored values down to -1.7e-3.

**Cause.** `kLimited` lacks the neighbor beyond that face of the patch, and extrapolates smooth data. The patch has the same values
as for a linear field that changes its sign there, for which -0.15 is exact, as the manual promises.

**Options.** No rule on that patch's data can serve both fields. The sender would need its own ghost cells before it sends, which
is a second round in every halo exchange. That was not built.

**Tests.** `KeepsARampPositiveBetweenLevels` is an expected failure. `KeepsARampPositiveWithIsAdmissible` has the remedy.
