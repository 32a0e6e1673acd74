# A preconditioned implicit step collapsed at a high stiffness

**Found by** a model tester of the numerics. Linear conduction with a conductivity of 1e11 reached a time of 0.002 in 10
steps, instead of 5.5.

**Cause.** There were two. The perturbation of the difference quotient ignored the norm of the preconditioner's result.
And a smooth direction has an image of order 1, while the rounding of the perturbed state adds noise that the stiffness
multiplies, here to 6,000.

**Fix.** The norm travels in the iteration's sum. If it is out of range, the operator is evaluated again with a new
factor, which later iterations keep. A reduction before each evaluation would have doubled the reductions. That alone
fixed preconditioners with a wrong scale, but reached only 0.004. So each step also measures the noise, from one
evaluation with the last bits of the state changed. The perturbation is at least that large, and at most a tenth of the
state.

**Cost.** With a preconditioner: one evaluation and one reduction per step, and one of each per change of the factor.

**Test.** `TakesLongStepsWithAPreconditionerOfAnyNorm`.
