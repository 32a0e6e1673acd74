# A rebooted host made `srun` kill every node

**Superseded** by [restarting `srun`](host-reboot-ends-job.md).

**Found by** a model tester of the operator's tools, in 4 of 4 runs.

**Cause.** A host that has rebooted resets the I/O connection of `srun`. `step_launch_notify_io_failure` then aborts the step,
whatever `--no-kill` says. The job lost all steps since the last archived one.

**Fix.** That function does not abort if `SLURM_PTY_PORT` is set, so the script sets it. Slurm does not document this, so only
the test guards it.

**Rejected.** Starting `srun` again within the job: ranks shift when a host is missing, and with them the data directories.

**Test.** `test_job_survives_a_host_that_resets_its_connections` fails without the fix. It ran with Slurm 22.05 only.
