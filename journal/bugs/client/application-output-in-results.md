# The application's `printf` corrupted exports and step lines

**Found by** a model tester of the clients. Python's `read_patches(0)` reported a truncated export.

**Cause.** `run`, `reference`, `simulate` and `export` call the application in the process that writes the results to descriptor 1.

**Fix.** They keep a duplicate of that descriptor for step lines and `/dev/stdout`, and point descriptor 1 at stderr.

**Rejected.** Redirecting only during the factory: initializers print too, and a Fortran runtime flushes at the exit.

**Test.** `test_output_of_the_application_stays_out_of_the_results` fails without the fix.
