# An implicit step and a `TimeSchedule` advanced one time scalar twice

**Found by** a model that followed the manual. The run reached its stop time after half of the integration, without an error.

**Cause.** Both add the step's duration to the scalar that they are given.

**Fix.** `add_implicit_step` marks its time scalar, and `TimeSchedule::advance_time` fails the first step that passes it one. The error names the
scalar, the implicit step and the remedy. Both calls are new in 0.2, so no released program is affected.

**Rejected.**

- Refusing `set_scalar` on that scalar. The condition of `add_retry` must set the time back.
- Refusing only if both have changed it in the same step. That needs more state in the stored descriptor. A program that alternates between implicit
  and explicit steps can keep two scalars, and copy the schedule's to the implicit one.

**Unchanged.** A control that adds to the scalar with `set_scalar` is not checked.

**Test.** `ImplicitStep.ScheduleRefusesItsTimeAndAdvancesAnother`.
