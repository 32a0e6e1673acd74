# SIGTERM during a monitor's query of the archive cancelled the job

- **Found by:** a model tester of the job script, as a lead. Reproduced with a failed script host and a slow `status`.
- **Cause:** `scancel --signal=TERM` also ends the monitor's child processes. The monitor took the empty output for step 0, and
  cancelled the job instead of requeueing it. A killed `comm` likewise read as a confirmation by all hosts.
- **Fix:** The monitor discards a round of checks during which it or its query has received SIGTERM, and repeats it.
- **Test:** `test_sigterm_during_the_archive_query_of_a_monitor_does_not_cancel_the_job` failed without the fix. It ran with Slurm 22.05 only.
