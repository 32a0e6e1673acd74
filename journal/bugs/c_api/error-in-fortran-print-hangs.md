# An API error inside a Fortran `print` hangs `reference` and `simulate`

**Found by** a model tester of the clients. A task printed a block that it had not declared, with `nudge_read_block` in
the list of a `print` statement. `simulate` and `reference --threads 3` wrote the crash report, and then did not exit.
`run`, and `reference` with one thread, exit with 1. So does `simulate` if the call precedes the statement.

**Cause.** By the code, the error unwinds through the statement, which has locked its unit, and nothing unlocks that.
The next task that prints then waits for the lock. Both commands run or await further tasks after the first failure.

**Fix.** None yet: the bug is open.

**Test.** `test_error_in_a_print_statement_ends_the_simulation`, which is expected to fail.
