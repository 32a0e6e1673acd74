# An implicit step damped a small unstable mode

**Found by** a model tester of the numerics. A seed of 1e-6 in the Brusselator never grew. SciPy's BDF and Radau do the
same.

**Cause.** The error of a mode below the tolerance limits nothing, so dt grew fivefold per step, and an L-stable method
damps any mode at a long step.

**Fix.** The changes of the two stages, and those of the rate, give two Ritz values of the Jacobian, for 11 more terms
in an existing sum. If one has a positive real part and a small residual, dt stops growing at 0.35 over its modulus. It
needs the evaluated rates: those recovered from the stage equations turn noise into an eigenvalue of 3.4 / dt.

**A wrong guess.** I expected the test of the residual to exclude forced problems. The manufactured solution of
`examples/implicit` starts like 1 - t^2 / 2, which looks like growth, and its dt rose by only 1.3 per step. So before
the limit applies, the rates are evaluated at the first stage's state and the last stage's time. If that changes them,
there is no limit.

**Limit.** Rates that depend on the time, and a mode that becomes unstable when dt is already long. The estimate can be
wrong in a very stiff problem, so it shortens no step but the user's first guess.

**Cost.** One more copy of the state and one pass over it per attempt. One more evaluation of each rate where the limit
might apply.

**Tests.** `FollowsAGrowingModeBelowTheTolerance` and `TakesNoForcingForAGrowingMode`.
