# A coarser neighbour overwrote the faces of a fine patch

**Found by.** A model tester of the mesh library.

**Symptom.** A copy of a face field differed from it by 0.19.

**Cause.** The prolonged box includes the shared face, and was written last.

**Fix.** Face fields are prolonged into a scratch array. The own faces and those of fine neighbours are copied again
afterwards, so corner ghosts agree with their owners.

**Cost and limits.** One more copy of a face field next to a coarser patch.

**Test.** `KernelInput.ACoarserNeighborChangesNoFaceOfAFinePatch`. Seen to fail when linked with the library of 48feb99.
