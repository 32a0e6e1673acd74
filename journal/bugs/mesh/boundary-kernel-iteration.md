# `get_iteration` was always 0 in a boundary kernel

**Found by.** A model tester of the core.

**Symptom.** A wall value that depends on the iteration of an `add_while` stayed that of iteration 0, with no error.

**Cause.** `PatchWall` took the loop depth from its placeholder operation, which is outside all loops.

**Fix.** `receive_halos` takes the loop depth of the reading operation. The cursor's operation would be wrong for the refinement
criterion, which can run beside a kernel in a loop. Of the other users of `StageGlobals`, only the initializer and the regrid hook
have a placeholder, and they are outside all loops.

**Test.** `BoundaryKernel.GetsTheIterationOfTheReadingOperation`. Seen to fail without the fix.
