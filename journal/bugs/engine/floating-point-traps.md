# The application's floating-point traps ended tree roots

**Found by** a model tester of execution. With `feenableexcept` in the factory, one root after another died of SIGFPE.

**Cause.** All threads inherited the traps, and the runtime relies on infinities, for example in the health analysis.

**Fix.** `run_main` disables the traps that `main` or the factory has enabled, and each `ApplicationScope` enables them.
Rounding and flush to zero stay process-wide, so no digest changes.

**Regression.** A model tester of this fix found that traps enabled with `_mm_setcsr` were lost, so that a run committed a division of 0 by 0.
`fedisableexcept` masks both units of x86-64, but returns only the mask of x87. The mask of MXCSR is now saved and restored separately.

**Tests.** `test_traps_of_the_application_do_not_apply_to_the_runtime` and `test_traps_of_the_application_apply_to_its_tasks`,
each with both ways to enable traps.
