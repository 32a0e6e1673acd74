# A solve took a nonlinear wall function for an insulating wall

**Problem.** With `wall` = mirror - h sqrt(max(mirror, 0)), the mean temperature stayed at 1 where a linear loss gave 0.71. The three
probes were 0, a negative value and 2^60. The floor hid the loss at the first two, and rounding at the third.

**Fix.** No set of probes shows that a function is affine. But if the function agrees with its linear form at the solution, then that
is a solution of the problem with the function itself. So elliptic and tridiagonal solves call it once more at the end, locally. A
boundary kernel of the solved field was already refused.

**The tolerance.** The probes' absolute 1e-9 would pass any field in small units, and a weak loss. A relative 1e-13 alone would refuse
(600 - mirror) - 600 for a small solution. A deviation is therefore also accepted within the rounding error that four further probes show.

**Failed attempt.** That error was first measured against the slope of the large probe. The square root changes that slope by 6e-11,
which then counted as rounding, and a solution of 1e-30 passed. It is now measured against the chord of the small probe.

**Cost.** 7 calls per wall cell instead of 3.

**Tests.** `src/solvers/wall_condition_test.cpp`.
