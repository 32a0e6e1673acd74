# Restart dead nodes, and leave a pause

**Problem.** The job script restarted `srun` only when all tasks had ended. One killed node stayed dead for the rest of the job, a main thread in an
endless loop kept its job alive, and a paused job idled until its time limit.

**The watchdog.** Slurm does not restart a task, so the restart must happen inside it. `node --restart` executes the program again as a child.

| option | why not |
|---|---|
| A loop in the task's shell | It cannot see the main thread's progress, nor pass on the start of `--wall-time`. |
| A new job step for the dead task | The script counts exits, monitors and epilogs per step. |
| A watchdog thread in the node | It handles hangs, but not SIGKILL. |

The event loop writes a byte to a pipe every second. A pipe survives the node's own re-execution without a mapping. The watchdog counts its
polls, so a suspended job does not expire the timeout, and it does not count while the child is stopped by a signal.

**Fatal tasks.** A restarted process has seen no loss, so it would run a task that kills its node without announcing it, and its return would
hide the loss from `describe_lasting_losses`. The plan passed a `CallTable` and published incidents. Waiting is simpler: the new process joins only
after the run has committed a further step, which proves that no task is fatal, or when the run is paused and needs it.

**Requeueing.** `--max-pause` requests an ordinary stop, which archives what it can. The script already requeued a job that had advanced the archive.
It now also requeues once per archived step after an expired pause, since other hosts may end it.

**One node per NUMA domain.** The script divides a host only if no task count was given. It passes `--mem-bind=local` to `srun`. `nudge-launch` has
no `srun`, and uses `--pin`, with which first touch keeps the memory local. Neither was run on a host with several domains.

**In the fault campaign.** The watchdog forks and polls, so the simulator cannot run it. Its three decisions are now pure classes in `supervisor/restart_policy.h`: the restart limit, when a restarted node
may join, and the measure of a pause. `fault_campaign --unattended` runs them with kills, hangs and lost hosts, also during restarts and stops, and starts nodes in no other way than they and a requeue do.
Beside the usual checkers, a job must not reach `--max-pause` if all its nodes were restarted, and must end if it cannot continue. The job script's own rule, one requeue per archived step, is not simulated.

**Frozen nodes under `run`.** After `--max-pause` the live nodes exited, and `run` waited for the frozen ones for ever, since only a signal made it kill them. With a time limit, the first exit with code 75 now counts as a stop.
