# A rebooted host ended the whole Slurm job, and its unarchived commits

**Found by** a design review that read Slurm's source. It supersedes [the first fix](slurm-host-reboot.md).

**Cause.** `srun` kills all tasks, whatever `--no-kill` says, on two paths: a host resets its I/O connection, or a host registers
without the step before Slurm has marked it as down. `SLURM_PTY_PORT` closed only the first. The job script took the end of `srun` for the
end of the job, and the data directories end with the job. The test missed the second path, because it marked the host as down, and
because all its `slurmd` had one host name, so the controller's message never reached `srun`.

The same assumption lost commits whenever all tasks were killed, by the kernel or by `scancel JOB.STEP`.

## Fix

The job ends only when the nodes have completed the archive, or the disks have no later step than the archive. After any other end of
`srun`, a probe step runs `status` on each host's directories. That tells which hosts answer, whether the last step made progress, and
whether anything is left to archive.

| after the end of `srun` | next step |
|---|---|
| The nodes have completed the archive. | None. |
| A stop was signalled or is on a disk, the run has failed, or every task exited by itself. | The nodes start with a stop request, if the disks are ahead of the archive. |
| Fewer than 3 tasks remain, or 3 restarts brought no commit. | The same. |
| Anything else. | The run continues. If it has no quorum after 120 s, it is stopped. |

A requeued job does the same for the directories of the former one, if all but 2 of its hosts have them.

## Options

| question | chosen | rejected |
|---|---|---|
| Directory names | Host and local task id, with `NUDGE_RESTARTABLE_STEP`. | Ranks shift when a host is missing. Host names for every `srun`: a `--data-dir` on a shared file system would look empty on other hosts, and so would existing directories. |
| Ports | By job id alone. | By step id: `watch --connect` would lose the cluster. |
| Telling a failure from an abort | An exit code below 128, and an epilog on every host. | The exit code alone: a launch failure and a refused input can both give 1. Only the bound: a refused input would run 4 times. |
| A stop signal between two steps | A step with one task on the script's host records it in a file, which nodes read at their start. | Slurm signals only the steps that exist, once. The monitor step dies in the same reboot. `--signal=B:` reaches nobody if the script's host has failed. The time left does not tell the user's margin, or of `scancel --signal`. |
| A host that neither answers nor is down | Continue without one after 20 s. Wait up to 600 s for several. | `srun` fails if one host does not launch. Always waiting costs 300 s. Never waiting may leave out all copies of a record. |
| `SLURM_PTY_PORT` | Removed. | It would save a restart only for a reset that no registration follows. |
| One `srun` per host | | No reboot could spread, but 2,000 hosts need 2,000 processes on the script's host and as many steps. |

## Also found

- A node that got its stop before a node of `--join` had answered exited without adding its records to the archive. That is the normal case
  for the tasks beyond the first 7 of a step that starts with a stop request.
- A stop signal killed a task that had not yet installed its handler. The tasks now start with these signals ignored.
- A failed `status --archive` counted as step 0. In the monitor, that cancelled a job that should have been requeued.
- A reboot could end the monitor step alone, if the host's node had died before. The script then never got its confirmation that all hosts are idle.

## Cost

Slurm 22.05, 4 hosts on one loaded machine. `srun` waits `KillWait` + 2 s for the rebooted host's task, 32 s by default. Two restarts
with their test took 77 s, and 23 s with `KillWait=2`. A job without faults gets one more step, of one idle shell.

## Wrong guesses

- The step that records the signal took the number 0, which on one host had been that of the nodes, and an outside script relied on
  that. On one host it now starts after them.
- The first test of a reboot of the script's host lost everything. That was the test: when it killed the script, the kernel woke the stopped
  `srun` with SIGHUP, and `srun` killed the tasks. With the link down, as in a real reset, the nodes get Slurm's SIGTERM and archive.
- One probe step for all hosts is not enough. A host that refuses the launch makes `srun` cancel the other tasks, possibly before their output.

## What remains

Slurm itself ends the job when the script's host registers after a reboot, and no option prevents that. The nodes then have `KillWait` to
archive, or no time if they were being restarted. If the script's host is down, nobody restarts killed nodes. In these cases, as after a
preemption, the next job saves the commits only if it gets the same hosts with their directories. Otherwise it computes those steps again.

**Tests.** In `tests/check_slurm.py`, from `test_job_continues_after_two_reboots_in_a_row` to `test_failed_run_is_not_restarted`.
Those of a refused input, a failed run and the script's host guard behaviour that the former script had too. Run once by hand,
because they are slow: two hosts that return with empty disks (no quorum, 211 s), and a reboot while another host is silent (79 s).
