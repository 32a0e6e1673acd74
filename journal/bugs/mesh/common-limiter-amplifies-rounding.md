# The common limiter scaled slopes by a ratio of rounding errors

**Found by** a model developer. After [the third rule of that limiter](shared-limiter-flattens-components.md), and each variant of
it but one, the symmetric 3D gas of `verification_test` had an asymmetry of 1e-10 to 6e-6.

**Cause.** At an extremum, a component's bounds leave it only their tolerance of 2^-49. So a factor of about 1e-13 left slopes of
that size, and a later step divided the tolerance by their sum. That ratio, such as 0.25 or 0.007, scaled the slopes of all
components along the other axes. The former results of that test just had no such cell whose rounding errors differed.

**Fix.** A factor below 1e-9 is 0, and a component whose terms are within 4 tolerances scales no others. Either alone left 2 or 3
of the 4 cases failing. With both, all 4 pass with each of the four variants of the rule that were run.

**Test.** `Verification.ConservesAndStaysSymmetric`.
