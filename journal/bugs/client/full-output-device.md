# Exit codes were wrong on a full output device

**Found by** a model tester of the transport, and one of the clients. A finished `run` aborted, and `status` exited with 0 after
writing nothing.

**Cause.** `fmt::print` throws on a failed write to stderr, also while that exception is reported. Nothing checked the buffer of stdout at the exit.

**Fix.** All messages use `print_to_stderr`, which ignores a failure. Every command except `node` flushes and checks stdout before it returns.

**Test.** `test_full_stderr_changes_no_exit_code` and `test_full_stdout_is_an_error` fail without the fix. The original reproduction passes.
