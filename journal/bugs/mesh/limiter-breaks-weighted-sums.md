# The limiter broke a sum in which a component has a small weight

**Found by** a model tester, in a review of [the limiter by correlation](shared-limiter-flattens-components.md#third-attempt-by-correlation).

**Symptom.** Two fractions and an impurity in percent satisfy a + b + 0.01 c = 1. After 6 random regrids, the sum is wrong by 8e-5. Before
that rule it was wrong by 1e-14. Weights of 1e-4, 1e-6 and 1e-9 gave 3e-6, 3e-8 and 3e-11.

**Cause.** If the components have a relation, their Gram matrix is singular, so its diagonal was shifted by the tolerance of a relation, 1e-4 of
each variation. That hid the term 0.01 c in a + b. So c looked uncorrelated, and got its own limiter.

**Options.** Keeping the common limiter whenever there is a relation would be exact. But a few smooth components are often related within one
halo, so noise beside them would flatten them again. A smaller shift cannot work, because a Gram matrix has only half of the digits.
Neither was run.

**Fix.** With a relation, the residuals come from a Gram-Schmidt orthogonalization whose tolerance is 1e-13 of each magnitude. All 30 combinations of weight,
amplitude and roughness that were tried then keep the sum to 8e-15.

**Cost.** Such a halo takes n^2 products per coarse cell for that fit, instead of n^2 / 2.

**Test.** `KeepsASumInWhichAComponentHasASmallWeight` fails without the fix.
