# A refinement at a twist-shift made a density negative

**Found by.** A model tester of the mesh library.

**Symptom.** Values in [1e-6, 1] became [-0.031, 1.031].

**Cause.** The limiter took cubically interpolated ghost cells as its bounds.

**Fix.** A regrid clamps them to the two nearest values. Kernels and fluxes keep the conservative cubic.

**Cost and limits.** Those ghost cells are second order at an extremum along the shift.

**Test.** `LimitedProlongation.KeepsItsBoundsAtATwistShift`. Seen to fail when linked with the library of 48feb99.
