# A job that ended could still leave intact disks unarchived

**Found by** a model developer, as the remainder of [an earlier fix](job-ends-between-two-steps.md), and the last two cases by a model tester. In each case Slurm requeued
the job, and the archive had no step.

| case | cause | fix |
|---|---|---|
| A job on one host ends while `srun` is restarted. | It had no monitor step. | It gets one, after the first step of the nodes. |
| The job ends just after a host has rebooted. | The reboot ends the monitors' step too, and its `srun` returns only after `KillWait`. | The hosts form a square, with a further step for each row and each column. A reboot ends one of each, so every other host keeps a monitor. |
| A host has a live node and dead ones, or a node that is still starting and then dies. | A monitor that saw a live node archived nothing. | It waits until the nodes have exited. |
| The archive fails for a few seconds. | The monitors tried once. | They retry until Slurm kills them. |

One step per host would need 10,000 `srun` processes on the script's host. Disjoint groups lose whole replica sets with one reboot. Detaching a step from its `srun` relies on
behaviour that Slurm does not document. Of these, none was built.

**Cost.** A job of N hosts has about 2 sqrt(N) more steps, which is 200 for 10,000 hosts, and 2 more idle shells on each host. At its end each of them asks Slurm for the job's state once.
If the archive keeps failing, the end takes all of `KillWait`. Two hosts that reboot before the next restart leave the 2 hosts at their crossings without a monitor.

**Tests.** On Slurm 22.05, `test_job_on_one_host_that_ends_during_a_restart_archives_its_commits`, `test_job_that_ends_just_after_a_reboot_archives_its_commits`,
`test_job_that_ends_archives_the_dead_nodes_of_hosts_with_a_live_one` and `test_job_that_ends_retries_the_archive_of_dead_nodes` failed with the former script.

## Two faults of this fix under load

A model developer found them in a CI run at a load of 450, in which five tests on Slurm failed. All five passed again at a load of 200.

- **The monitors waited for 25 of the 30 s of `KillWait`.** A live node without a quorum exits only after the others' heartbeats have ended, and the monitors
  waited for that exit. With little load the remaining 5 s sufficed. A monitor now first archives the directories that no node has locked.
  `test_monitor_archives_dead_nodes_before_the_live_ones_exit` fails without that.
- **The wait for the monitors had no bound in time.** Slurm took 22 s to start one of their steps, and `srun` gave it up. The script then polled 300 times, which was meant to take 30 s,
  and had not started the nodes after 180 s. It now uses the clock. `test_wait_for_a_step_ends_after_30_s_although_each_poll_is_slow` fails without that.

## Open: archiving that outlasts `KillWait`

After `KillWait`, Slurm kills every process of the job, starts no further step, and may erase the local directories. A job can change neither that time nor the decision,
which Slurm also takes when the script's host registers after a reboot. So a step survives only if the archive has it by then. If writing one step takes longer, that write
must begin before the step is acknowledged. That would make the shared file system the commit path, and 3 local copies pointless. No fix is possible short of that.
`--archive-interval` bounds the loss, and a requeued job archives the former directories if it gets their hosts.

`test_job_archives_its_commits_although_that_outlasts_kill_wait` is an expected failure.
