# After `scancel --signal=TERM`, a paused job did not end

- **Found by:** a model tester of [the monitor step](live-nodes-without-heartbeat.md), which caused it.
- **Cause:** The signal reaches all job steps, and the monitors ignored only SIGUSR1.
- **Fix:** They survive all three stop signals. After SIGTERM they exit only if the job is no longer running.
- **Test:** `test_paused_job_without_its_script_is_requeued_after_sigterm` failed without the fix. It ran with Slurm 22.05 only.
