# `status` did not warn of a slow archive

**Found by** a model tester, as a lead. Reproduced in the simulator, with a backlog of steps that had waited for minutes.

**Cause.** Only a failed job produced a warning.

**Fix.** After each job, the root also warns if the oldest unwritten step has waited for 60 s. A new epoch restarts that time.

**Test.** `Archive.BacklogCausesAWarningUntilItIsWritten` fails without the fix.
