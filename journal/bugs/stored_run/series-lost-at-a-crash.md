# `reference --series` wrote nothing if a kernel aborted

**Found by** a model tester. An exception left the earlier steps' rows, but `abort`, SIGSEGV, `exit` and `bad_alloc` did not.

**Cause.** The rows were written in a handler for `Error`, and the crash reporter ends the process without unwinding.

**Fix.** The reporter's thread writes them before it exits, with a copy of the configuration, since application code must not run any more. Appending a row in each step was
rejected: the columns of a core program are known only at the end. It costs nothing.

**Test.** `test_reference_writes_the_series_before_a_failed_step`.
