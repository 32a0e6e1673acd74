# One unwritable node directory made a completed `run` exit with 1

- **Found by:** a model tester of the operator's tools. The message was "error: finished at step 100".
- **Cause:** `run` gives each node a `--report` in its directory, and a node that can't write its report exits with 1.
- **Fix:** Under `run` that is a warning. `run` fails for it only if it has `--report` and no node has written one.
- **Test:** `test_run_needs_the_report_of_only_one_node`. Without the fix, the case of one node failed in 4 of 5 runs.
