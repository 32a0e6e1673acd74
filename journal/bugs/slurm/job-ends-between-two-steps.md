# A job that ended while its nodes were dead lost their unarchived commits

**Found by** a model tester, in the manual, which excluded the case. [An earlier fix](host-reboot-ends-job.md) covered only the wait for silent hosts.

**Symptom.** All nodes were killed, and Slurm requeued the job before the script had restarted them. The archive had no step, although the disks were intact. The same happened
if the script's host was down.

**Cause.** Only nodes and the step `archive` wrote the archive, and Slurm starts no step in a job that is ending.

| option | verdict |
|---|---|
| Archive in each task's epilog | Slurm kills an epilog after 5 s. |
| Archive after every end of `srun` | It delays each restart, and does nothing without the script. |
| **Chosen:** the monitors archive at their SIGTERM, if their host has no live node | They exist on each host already, and have all of `KillWait`. |

The monitors now run until their successors have started, instead of ending with `srun`. One that ends a job without its script requeues it if its own disk is ahead, too.

Further cases are in [a later entry](job-ends-without-monitors.md).

**Tests.** `test_job_that_ends_between_two_steps_archives_its_commits`, `test_job_that_ends_while_its_disks_are_probed_archives_its_commits` and
`test_job_without_its_script_archives_the_commits_of_killed_nodes` failed without the fix, on Slurm 22.05. `test_requeued_job_archives_the_disks_of_the_former_one` now also kills the
monitors, since it needs a job that has archived nothing.
