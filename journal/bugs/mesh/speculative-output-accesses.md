# A speculative loop discarded valid writes

**Found by.** A model tester of the core.

**Symptom.** A face loop wrote a cell field under an `if`, and a later loop divided by it. The kernel read 0, and hung or got SIGFPE.
No wrong step was committed, because a kernel that returned was run again.

**Cause.** If an output was invalid at any index of a loop, all its accesses went to `discarded_row`. So did `output(i, j)` in 3D
from any layer but the first.

**Fix.** Only the patch's upper faces can lie outside an output, so only there is an access redirected. A face loop visits the upper
face of a row as a separate segment, which keeps the mask invariant in the vectorized loop. `output(i, j)` is redirected only if
the view lacks layer 0. The same kernels as before run a second time, so no result changes.

Throwing at the end of a loop with violations was rejected: it leaves wrong values within that loop. Margins around outputs would
have to exist in every call, since the first invalid write can occur in any step.

**Flux functions.** Their unordered loops have no segments, so a loop over the faces of another axis than that of `flux` still had all its
accesses to `flux` redirected, and a valid function got SIGFPE. Such loops now run in the exact copy. The choice depends only on the axis, so it
is deterministic; with vector math such a loop may round differently than before. `AFluxLoopAlongAnotherAxisSeesItsWrites` tests it.

**Tests.** `IndexCheck.AGuardedOutputAccessInAFaceLoopNeverSeesWrongValues` and `AnOutputWithTwoIndicesIn3dNeverSeesWrongValues`
were seen to fail without the fix. `AnInvalidWriteAtAnUpperFaceDoesNotReachTheNextRow` checks that invalid writes are still redirected.

**Cost found later.** A model tester of this fix measured 1.2 to 2 times the CPU time for light `for_each_face` loops, on a loaded
machine. The Euler example was within the noise. Sanitizer builds do not speculate, so they do not cover this code.
