# An elliptic solve failed with NaN if one cycle solved it exactly

**Found by** a model tester of the core. 78 of 1,400 problems with a constant solution and a small or zero b / a failed.

**Cause.** The estimate of a cycle's reduction includes the rounding error of its inner products, so it is at least 3e-7. A further
cycle therefore ran on a residual of exactly 0, and divided 0 by 0.

**Fix.** A cycle that finds a residual of 0 ends the solve without an update. Solves that converged before are unchanged.

**Test.** `Conditioning.ExactFirstCycleConverges`, seen to fail without the fix.
