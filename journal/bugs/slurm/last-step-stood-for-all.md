# The job script took the last step for the whole archive

**Found by** model testers, on Slurm 22.05 in network namespaces and with mocks. One entry, because the faults share the script's view of its hosts.

| symptom | cause | fix | test |
|---|---|---|---|
| 404 and 846 kept steps on intact disks were abandoned. | A stop archives the newest step first, and the script compared only last steps. It also parsed lines of `status` that a failure's text could imitate. | Each host runs `archive --check`, and the script restarts, requeues and deletes by its exit code. Anything but 0 counts as unarchived. Other values come from `status --json`, whose strings have no line breaks. | `test_kept_step_that_the_archive_lacks_is_archived_before_the_requeue`, `test_kept_step_before_the_newest_archived_one_counts` |
| With `sbatch --export=LIST`, a restart found no directory, and the script deleted them from RAM. | `srun` inherits the list, and dropped the `NUDGE_*` variables. | `SLURM_EXPORT_ENV=ALL`. | `test_job_with_an_export_list_restarts_on_the_same_directories` |
| On 2,000 hosts no restart began: "Argument list too long". | One argument had a host name for each task. | Host lists go to `srun` as a file on a descriptor, so they need no writable shared directory. Hosts that did not answer are asked again in 32 groups, not one by one: with one silent host of 10,000 a round takes at most 100 job steps instead of 10,000, and Slurm allows a job 40,000. | `test_restart_reaches_all_hosts_in_few_job_steps` |
| A scratch directory in RAM that did not exist yet got no `--archive-interval` and no cleanup. A preempted job's directories stayed in RAM. | A failed `stat` counted as a disk. Only the own directory was deleted. | The nearest existing ancestor decides. The former job's directories are deleted by the same rule, at the start and at the end. | `test_new_scratch_directory_in_ram_is_cleared_of_both_jobs` |
| The campaign ended if the controller was down at the requeue. | One attempt. | It retries while the controller does not answer, and gives up after 3 refusals. | `test_requeue_waits_for_the_controller` |
| A preemption during the wait for silent hosts, up to 600 s, lost all commits of the job. | No process ran that could archive, and Slurm starts no step in a job that it is ending. | The hosts that answer run `archive` on their directories while the script waits. | `test_hosts_archive_while_they_wait_for_others` |
| `nudge-launch` started one worker on a host whose core query had failed, which changed the default scale. | It dropped the exit code of ssh. | It starts no node then. | `test_launch_starts_no_node_if_the_cores_of_a_host_are_unknown` |

## Why a command archives during the wait

The script can already start nodes only to archive, with the stop file. That was rejected here on reading: with a quorum those nodes log the end of the run, which ends every `watch`,
keeps them up for a consumer, and makes the disks look finished to the restart that follows. `archive` runs the same `StoppedArchiver` and writes the same end mark, and leaves the log alone.

## What remains

- From the end of `srun` to the next job step there is no process of ours on the hosts, for the time of a probe: about 12 s with silent hosts. A job that Slurm ends then archives nothing, and
  so does one whose archiving outlasts `KillWait`. Only the next job on the same hosts can help, and it does.
- If the archive still lacks a step after the last attempt, the job is requeued anyway. That case includes records that are lost with 3 hosts, and a campaign that stopped for it would need an
  operator, who could do no more than `--recompute` later. The directories are not deleted.
- Directories in RAM on hosts that the next job does not get are left to the site's epilog.

**Cost.** Each probe reads the archive's listing and newest manifest once per host.
