# An elliptic solve ignored `volume_weight`

**Found by** a model tester of documented limits. Implicit diffusion with a = 1 of a field weighted by the radius gained
87% in 5 steps.

**Cause.** The manual tells the user to multiply a, b and f by the Jacobian, and nothing noticed if they did not.

**Fix.** A solve fails, naming `volume_weight`, if on a patch a is positive and constant along a solved axis on which
the weight varies. Then a cannot contain the weight.

**Rejected.** Applying the weight would apply it twice in every program that follows the manual. Refusing all weighted
fields without a new option would break those programs too.

**Not detected.** An a that varies but lacks the weight, and a = 0, where a constant b is right on a conformal grid. The
library solves the documented equation in both cases, and cannot know the intended one.

**Why no check can detect them.** Let w be the weight. A program that omits it passes (a, b, f). A correct program for the material
(a / w, b / w, f / w), which is valid because w is positive, passes the same values. Any rule that refuses or changes the first does so
to the second. The check for a constant a accepts that cost for materials with a proportional to 1 / w only.

**Test.** `DiffusionNeedsTheVolumeWeightInItsCoefficients` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and
passes now, as does the original reproduction.
`VaryingCoefficientsNeedTheVolumeWeight` shows the undetected case, as an expected failure.
