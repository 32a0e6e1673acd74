# The fields of an operator lost the options of the unknown

**Found by** a model tester of the numerics. An implicit step across a connection that changes the sign was wrong by 9
amplitudes. A Krylov solve for a Runge-Kutta stage used the state's boundary kernel, and gave 0.05 for 1. With
`is_admissible`, a linear solve took 35 iterations instead of 11.

**Cause.** `create_map_fields` copied some options by hand when the call was added, and registered only the input as a
stage. A stage inherits from the original state, not from the unknown. The output and the preconditioner's fields
inherited no transform.

**Fix.** `FieldDerivation` gives each such field a source and a role: value, rate or correction. One function derives
its options, again when the program is compiled and the source has inherited its own. The transform sees only the
source. Offering it the derived field first, as for a stage, would be wrong for a transform that changes all fields but
the unknown. A correction gets the transform's linear part.

**Cost.** None. The preconditioner's ghost cells at a transform are scaled twice.

**Tests.** `DerivedFields.*` compares solves and implicit steps with explicit updates of the user's own field, for 100
random sets of options.
