# A trial stage that reached a solve ended the run

**Found by** a model tester of the numerics. The rate -sqrt(T), smoothed by a line solve, failed the run at a negative
trial stage. Without the solve, the step was shortened.

**Cause.** A solve throws for an invalid operand on the patch that has it. The other patches wait for that one, so it
cannot leave the solve alone.

**Fix.** Inside an implicit step, a first task of the solve records the error in the step's control block, and the solve
replaces the invalid values. The step then treats the rate as not finite. At the start of a step and in the last attempt
it throws the recorded error. A nested Krylov solve records its failure in the same way. The check is a task of its own,
because a cached setup skips the loading of its operands.

**Limit.** A solve that does not converge for valid operands, and an exception of a kernel, still fail the step.

**Cost.** One pass over the operands of each solve inside an implicit step. No message.

**Tests.** `RetriesIfATrialStateReachesASolve` and `RetriesIfATrialStateIsANegativeCoefficient`.
