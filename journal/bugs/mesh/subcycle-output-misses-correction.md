# A subcycle corrected an output after its use

**Found by.** A model tester of the mesh library.

**Symptom.** The mass grew by 3.5% in 11 steps.

**Cause.** Corrections were moved to the end of the substep, since they need fine fluxes whose ghost cells need all
coarse kernels.

**Fix.** Corrections keep their position. A patch with finer neighbours first runs the later kernels that the ghost
cells depend on, sends the midpoint, undoes those kernels, and continues at the correction. A refusal was rejected: it
would forbid source terms in a subcycle.

**Cost and limits.** Those kernels run twice on such patches, and their outputs are saved and restored.

**Test.** `FeatureCombination.ConservesTheMassThatALaterKernelDerives`. Seen to fail when linked with the library of
48feb99.
