# The Fortran module does not compile with `-fdefault-integer-8`

**Found by** a model tester of the clients. `nudge::fortran` compiles `nudge.f90` with the project's flags, and with this
one gfortran reports a type mismatch in `argc`. `-fdefault-real-8` passes.

**Cause.** `nudge_run_main` passes a default integer to an argument of the kind `c_int`.

**Fix.** It converts the count.

**Test.** `test_module_compiles_with_wide_default_kinds`.
