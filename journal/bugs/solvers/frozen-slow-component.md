# Rounding errors of a stiff component froze a slow one

**Found by** a model tester of the numerics. At a stiffness ratio of 1e20, a slow component was wrong by up to 51%.

**Cause.** GMRES removed only 1e-4 of a residual that was the rounding error of the stiff component. Its small update
then counted as convergence.

**Fix.** A small update counts only after a solve to the absolute tolerance. Once an update has been small, the later
solves of that stage have that target, and a rising residual is no divergence. Without that last rule the results were
right, but noise rejected so many attempts that 1e24 took over a million stages.

**Cost.** Up to two more Newton iterations per stage, only where rounding dominates the residual.

**Test.** `AdvancesASlowComponentBesideAnyStiffness`.
