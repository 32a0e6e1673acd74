# An API error inside a Fortran `print` hangs `reference` and `simulate`

**Found by** a model tester of the clients. A task printed a block that it had not declared, with `nudge_read_block` in
the list of a `print` statement. `simulate` and `reference --threads 3` wrote the crash report, and then did not exit.
`reference` with one thread hung too if the main program printed after `nudge_run_main`. `run` exits with 1.

**Cause.** The error unwinds through the statement, which has locked its unit, and nothing unlocks that.
The next task that prints then waits for the lock. Both commands run or await further tasks after the first failure.

**Fix.** After an exception, the crash reporter of these commands flushes the application's output, with the timeout of
1 s that a fatal fault has. If that expires, it prints the error and exits as after a fatal fault. Unlocking the unit was
rejected: it needs the statement's private state, so the calls of libgfortran would have to be intercepted.

**Cost.** If stdout is a regular file, the lines that are still in the locked unit's buffer are lost, as after a crash
inside a `print`. `GFORTRAN_UNBUFFERED_PRECONNECTED=y` keeps them.

**Regression.** A second tester found that this exit printed only the text of a `nudge::Error`. That of a `std::out_of_range` was lost if
the flush took over 1 s. The hook of `__cxa_throw` now copies the text of any `std::exception`.

**Tests.** `test_error_in_a_print_statement_ends_the_simulation` and `test_standard_exception_keeps_its_message`.
