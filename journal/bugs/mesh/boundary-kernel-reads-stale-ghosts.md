# A boundary kernel read the ghost cells of another task

**Found by.** A model tester of the mesh library.

**Symptom.** A tangential difference in a boundary kernel gave other digests in each run.

**Cause.** The walls of later axes were not yet filled in the reused array, and the view had no access rule.

**Fix.** All wall functions run before any boundary kernel, and its views are checked.

**Cost and limits.** Such a kernel now gets an index error for an undeclared corner.

**Test.** `BoundaryKernelInput.HasTheWallValuesOfALaterAxis` and `ExcludesUndeclaredCorners`. Seen to fail when linked
with the library of 48feb99.
