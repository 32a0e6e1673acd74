# Extreme anisotropy costs accuracy on a refined mesh

**Found by** a model tester of the fix for mesh-19. With b = {1, A}, u is off by 3e-5 at A = 1e10, 0.15% at 1e12 and 0.8% at 1e13.
At 48feb99 these solves failed. A uniform mesh keeps 6 digits. **Open.**

**Attempt.** The tester suspected that the updated residual drifts from the true one, which iterative refinement would cure. It was
tried by forcing each of 6 solves of one problem to start from the previous solution and its true residual. The error did not fall:
at 1e12 the maximum of u moved between 0.024890 and 0.024945, where 0.024915 is right.

**Cause.** So the noise is in the operator itself. Probably the two sides of a coarse-fine interface round their ghost values
differently, and the fluxes then differ by 1e-16 A u, which acts as a source. A cure needs one flux per interface face, which is
another exchange in every cycle.

**Rejected.** Failing the step when the residual's rounding error is large. That error grows with the resolution and u's does not, so
any threshold refuses accurate solves on fine meshes before it refuses inaccurate ones on coarse meshes.

**Test.** `Conditioning.ExtremeAnisotropyKeepsTheAccuracyOnARefinedMesh`, an expected failure.
