# `shift_along_axis` accepted an axis of several patches

**Found by** a model tester of the mesh library. Each patch was shifted as a period of its own, with exit code 0.

**Cause.** The documented precondition was not checked.

**Fix.** It throws unless the patch starts at the lower end of the axis and is centred on the domain. That covers
several root patches and refinement.

**Test.** `ShiftNeedsPatchesThatSpanItsAxis` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and passes now, as
does the original reproduction.
