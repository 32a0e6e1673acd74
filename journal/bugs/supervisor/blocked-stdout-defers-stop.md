# SIGTERM did not stop `run` while its stdout was blocked

**Found by** a model tester of the transport. The run went on for thousands of steps.

**Cause.** The thread that prints the step lines also forwarded the signal.

**Fix.** A thread of its own forwards it, and kills the nodes at the second Ctrl-C. `run` prints the remaining steps once the reader continues.

**Rejected.** Calling `kill` in the handler: it could use the id of a process that was just reaped.

**Test.** `test_signal_stops_a_run_whose_stdout_is_blocked` fails without the fix. The original reproduction passes.
