# An application's floating-point traps crashed valid elliptic solves

**Found by** model testers: SIGFPE once the source became 0, and with a b of 1e160 or a contrast of 1e-300.

**Cause.** The solver's tasks are application tasks to the core, so they ran with the traps. But the solver lets a value overflow
and then discards it: the residual of a useless guess, a product of conductances, the test for a smooth b at a wall.

**Fix.** The multigrid tasks and those two parts of the discretization mask the traps. The application's operand, wall and weight
functions keep them. No result changes. Each multigrid task now saves and restores the floating-point environment, which was not timed.

**Test.** `ConditioningDeathTest.TrapsApplyOnlyToTheCallbacksOfASolve`. Its three valid solves were seen to die without the fix.
