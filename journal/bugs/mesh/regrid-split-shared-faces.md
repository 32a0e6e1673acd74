# A regrid gave two patches different values for one face

**Symptom.** After a patch refined beside a fine one, their shared faces differed by 0.12 for an amplitude of 1.

**Cause.** A new patch used only its parent or its children. That has three cases:

| case | fix |
|---|---|
| A patch refines beside finer ones. | It copies their faces. |
| Siblings coarsen beside a patch whose face is not the mean of theirs. | They copy its faces. Changing the existing patch would spread a regrid to patches that have no part in it. |
| Two neighbours refine, and `kLimited` sees different ghost cells at the ends of their face. | The upper one copies the prolonged face of the lower one. Extrapolating instead would lose the slope in small patches. |

The first version skipped setup steps, and the random test failed because patches also coarsen in them.

**Divergence.** `kConstant` promises to keep each cell's divergence, which a copied face changes. No change of the same component can
cancel that, so the faces of the other components inside the coarse cell get the least-squares correction. The library has no vector type. An
option to join fields would have left existing programs with a new error, so the n-th `kConstant` face fields of all axes count as one vector.
To protect unrelated coefficients, the correction applies only where the copied faces have the mean of the coarse one. Elsewhere the
divergence of the coarse cell changes, and nothing could keep it.

**Cost.** One more stage in a regrid, only for patches with persistent face fields that send or receive such faces.

**Limit.** Beyond a twist-shift or transform, copied faces are converted like ghost cells. Two patches that refine together
at first kept their own, which differed by 1e-3; the upper one now copies there too (`AreEqualAcrossATwistShiftIfBothPatchesRefine`).
The first version used the unclamped cubic shift there, and a model tester saw a positive field fall to -0.10. It is now clamped as in a refinement.

**Tests.** `SharedFaces.*`, in 2D and 3D with walls, periodic and unrefined axes. The first three fail with the former library, and
`KeepTheirBoundsAcrossATwistShift` with the first version.
