# Extreme anisotropy costs accuracy on a refined mesh

**Found by** a model tester of the fix for mesh-19. With b = {1, A}, u is off by 3e-5 at A = 1e10, 0.15% at 1e12 and 0.8% at 1e13.
At 48feb99 these solves failed. A uniform mesh keeps 6 digits.

**Attempt.** The tester suspected that the updated residual drifts from the true one, which iterative refinement would cure. It was
tried by forcing each of 6 solves of one problem to start from the previous solution and its true residual. The error did not fall:
at 1e12 the maximum of u moved between 0.024890 and 0.024945, where 0.024915 is right.

**Cause.** So the noise is in the operator itself. The coarse side of an interface added the difference of the traces to its cell's
value to get a ghost value, and the stencil subtracted that value again. Its flux thus differed from the fine side's by 1e-16 A u,
which acts as a source.

**Fix.** Both sides already compute the same difference. `compute_image` applies the operator to it separately, so no exchange is added.
A patch with a finer neighbor applies its stencil once more per cycle, which was not timed. Solves on refined meshes change in their last digits.

**Rejected.** Failing the step when the residual's rounding error is large. That error grows with the resolution and u's does not, so
any threshold refuses accurate solves on fine meshes before it refuses inaccurate ones on coarse meshes.

**Test.** `Conditioning.ExtremeAnisotropyKeepsTheAccuracyOnARefinedMesh`, an expected failure until the fix. The solutions at
1e10, 1e12 and 1e13 now agree to 1e-8. Five ratios from 1e14 to 1e24 must agree too, or fail with "has not converged".
