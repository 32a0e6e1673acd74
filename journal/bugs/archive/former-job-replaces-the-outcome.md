# `archive` on a former job's directories replaces the outcome

**Found by** a model tester.

**Symptom.** A job stopped at a step. The next one resumed from the archive on other directories, and finished at the same step. After `archive` on the first
job's directories, `status --archive` again showed "a client requested a stop".

**Cause.** `archive` now runs the archiver even if no step is pending. `StoppedArchiver::write_outcome` compares only the archive's newest step with that of the
directory, and not which invocation has written the outcome.

**Fix.** `run.outcome` ends with the run id of its writer and the step from which that has continued. Stopped directories leave the file alone if another run id has continued from
their last step. Earlier versions ignore the added bytes. A separate file was rejected, because two files cannot be replaced atomically.

**Test.** `test_archive_keeps_the_outcome_of_a_later_job`.
