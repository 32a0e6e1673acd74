# The final audit of the archive overran `--wall-time`

**Found by** a model tester, as a lead. Reproduced with a slow archive in the simulator, and with a hung `stat` under `run`.

**Cause.** After the final step, the root checks every kept step, and `run` does so again. Neither check knew the time limit.

**Fix.** Each fails the invocation at the limit, but not within its first 15 s. Exit code 0 would claim a check that was not made.
With 75, a job that is shorter than the audit would be requeued for ever.

**Cost.** Such a run exits with 1 instead of exiting late with 0. The same command repeats the audit. The root tests the limit after every 16 steps.

**Tests.** `Archive.TimeLimitEndsOnlyALongFinalAudit` and `test_wall_time_ends_the_final_audit_of_run` fail without the fix.
