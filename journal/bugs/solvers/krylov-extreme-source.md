# A Krylov solve returned 0 for a tiny source

**Found by** a model tester of the numerics. A source below 1e-162 gave 0, and one above 1e154 failed. A stiff solve
also stalled at 1.8e-10, and failed its tolerance.

**Cause.** The norms summed unscaled squares, and the test for the end had no allowance for rounding.

**Fix.** Each patch scales its squares by one of three powers of 2, and adds them to that one's sum, so no reduction is
added. The solve also ends after a converged cycle if the residual is subnormal, or if it has stalled and the update was
within 16 units in the last place of the solution.

**Cost.** Four more passes over a vector per restart.

**Tests.** `SolvesForASourceOfAnyMagnitude` and `EndsAtTheRoundingErrorOfAStiffOperator`.
