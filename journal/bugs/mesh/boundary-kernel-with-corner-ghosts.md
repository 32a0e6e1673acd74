# A boundary kernel failed with corner ghosts

**Found by.** A model tester of the mesh library.

**Symptom.** The Bohm kernel stopped with an index error that named no field.

**Cause.** The mirror cells of corners are ghost cells, which inputs never had.

**Fix.** An input has ghost cells if the task `reads` it; otherwise the error names the field and the remedy. Exchanging
inputs unasked was rejected, because it changes the shape of `read_array`. Repeating the nearest cell would give
neighbours different fluxes.

**Cost and limits.** The program must declare the input with `reads`.

**Test.** `BoundaryKernelInput.HasTheGhostCellsThatTheKernelReads` and `IsNamedIfItLacksGhostCells`. Seen to fail when
linked with the library of 48feb99.
