# A banner of the program broke the Python client

**Found by** a model tester. `main` printed a line before `run_main`, which reached the stdout of `watch`, `series` and `status`.

**Cause.** Only the subcommands that compute redirected the application's output, and only what was still buffered.

**Fix.** `run_main` flushes the buffered text to stderr for every subcommand, and sends later text there too. Text that `main` flushes itself is gone by then. So with
`NUDGE_RESULTS_ONLY`, which the client sets, a constructor redirects stdout before `main`. It does not without the variable, because a program may have modes that never call
`run_main`. A marker line or a further descriptor was rejected: the client must also work with the run's own program of an earlier release, and through wrapper scripts.

**Cost.** What a program prints after `run_main` is on stderr for all subcommands.

**Tests.** `test_output_of_main_goes_to_stderr` and `test_python_client_ignores_flushed_output_of_main`.
