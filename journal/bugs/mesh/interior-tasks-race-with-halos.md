# Interior tasks raced with prefetched halos

**Found by.** A model tester of the mesh library.

**Symptom.** Digests varied between runs where levels meet at a twist-shift.

**Cause.** The coarse sender extrapolates from 6 layers there, but the prefetch waited only for a boundary task of 3 or
4. The width also ignored the extra layer that `corner_ghosts` exchanges for an odd `halo_width`.

**Fix.** `get_send_depth` derives the width from the constants of the stencils themselves.

**Cost and limits.** The boundary task of such programs is larger, which reorders their partial sums.

**Test.** `KernelInput.PrefetchedHalosAtATwistShiftNeedNoInteriorTask`. A first version compared two task splits, and
passed without the fix. Seen to fail when linked with the library of 48feb99.
