# A stage ignored an assigned kLimited

**Found by** a model tester of documented limits. A stage with `kLimited` got the `kQuadratic` of its state, and ghost
cells of -0.125.

**Cause.** That value was also the default, which means to inherit.

**Fix.** The option's type records whether it was assigned, and converts to and from `Prolongation`. A further
enumerator as the default would have changed the result of comparing a default with `kLimited`.

**Test.** `KeepAnAssignedLimiter`.
