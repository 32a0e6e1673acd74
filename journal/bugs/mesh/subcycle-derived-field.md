# A derived field missed the flux correction of a subcycle

**Found by.** A model tester of documented limits.

**Symptom.** A pressure of twice the density was off by 0.0155.

**Cause.** The correction ran after the kernel that read its field.

**Fix.** See [mesh-5](subcycle-output-misses-correction.md).

**Cost and limits.** None if no ghost cell depends on the derived field.

**Test.** `FeatureCombination.ConservesTheMassThatALaterKernelDerives`. Seen to fail when linked with the library of
48feb99.
