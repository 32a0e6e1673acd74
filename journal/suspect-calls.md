# Announce only the calls that can have caused two losses

**Problem.** To [name a task that causes SIGKILL](bugs/engine/sigkill-in-task.md), every call of every node waited for a round trip to a witness, for 8 steps
after any two failures. On 63 and on 499 machines those steps took 3 to 4 times as long. The simulator does not run the detector, so no simulation showed it.

| option | verdict |
|---|---|
| A local record, in a file or in shared memory | It outlives the process, but only its own host can read it, and nothing runs there until a restart. It cannot stop the next node from running the task. `run` has it (`CallTable`). |
| Announce without waiting | A process that is killed with unread input resets its connections, which can discard the announcement. |
| Announce all work of the lost nodes | Their heirs are the critical path, for 8 steps. The bound cannot be tighter: nobody knows how far a lost node had come. |
| Announce everything, but only until the next commit | Calculated from the segment counts below: one such step in six is still 3.3 times the traffic. |
| Mark the tasks that were lost with a thief | Exact, but the mark must travel with the execution, and workers read it while the owner sets it. Built later, [as a mark on the owner](#in-the-simulator). |
| **Chosen:** the intersection | Below. Only this one was built. |

A fatal call ends its owner and then the heir, so its patch has lost two owners. Each node sees that in the tile tables that it had at the two losses, without a
message. After unrelated failures that set is empty, unless the second node was an heir of the first. Two more rules cover what the tables cannot show:

- A compute task may have ended a thief. Those of the steps that had begun at the last loss are announced. Survivors have finished most of them.
- A fatal call blocks the commit. So a third loss without a commit makes all calls suspect, until the next commit.

## Measurements

Real processes over TCP on one busy host, old and new alternately. Separate machines were not used, so the goal of 3 s per failure is not confirmed there.

| case | before | after |
|---|---|---|
| 16 nodes, `campaign.toml`, 2 kills 0.5 s apart: TCP segments of the next 6 steps over those of the 6 before | 14.5, 15.8 | 1.6, 1.5 |
| 9 nodes, tasks of 0.04 to 0.2 ms, 2 kills 3 steps apart: seconds for 20 steps from the first kill | 1.83, 2.68, 2.83 | 0.54, 1.03, 0.86 |
| the 20 steps before that, in the same runs | 0.35, 0.48, 0.48 | 0.35, 1.17, 0.72 |
| the same with 1 kill | 0.44, 0.65, 0.47 | 0.73, 0.44, 0.49 |

Without two recent losses no listener is set, so the healthy path is unchanged. The spread of the third row is the host's load.

## In the simulator

The detector blocks a worker inside a job, at any of four kinds of call, also in the middle of a visit.

| option | verdict |
|---|---|
| A gate in the scheduler, as planned | It needs a way to end and requeue every kind of job before each call: visits, batches, copies and initialization. That is code on the hot path for a case that occurs twice a day. |
| Fibers for simulated workers | Fast, but the calls run inside scopes that live in thread-local variables, and sanitizers need annotations. |
| **Chosen:** `Executor::block_worker` | The detector is a state machine on the event loop. A real worker waits on a future. A simulated one runs its job on a pooled thread, in lockstep with the simulator, and only while the detector listens. |

Every fault seed with two losses now runs the announcements. The first runs, with 16 nodes and one task that kills its process, found four faults:

| finding | dead nodes | change | dead nodes then |
|---|---|---|---|
| The first two heirs were the two holders of the patch's records. The run lost the last copy, computed the step again, and restarted all nodes, which forgot the losses. | 5 to 7 | The only remaining holder of a lost patch is no heir. | 4 |
| An owner ran the backup of a lost loan within milliseconds, and died in the same epoch as its thief. | | The loans of a failed thief wait for the epoch, or 1 s. They are then announced, and not lent again. | 3 or 4 |
| A task that is fatal only on thieves let each step commit, and ended one more thief in the next. | 3 to 15 | An owner stops lending a patch that it has lost in two steps. | 2 |
| From the third loss on, suspect calls waited 1 s for the witnesses. With a node that restarts every second, nothing committed. | | They wait only after losses without a commit, and only until the recovery is complete. | |

The lost loans replace the rule that announced all compute tasks of the interrupted steps. A witness publishes only from the second lost node on, so a link reset and two kills
still cannot fail a correct run.

**A fifth node.** An owner may start a backup before it can know of the thief's death, as after a forwarded loan. Both then left in one epoch, which counted as one loss, and 5 nodes ended. Waiting with
backups while the thief's link is closed did not change that case, and was removed. Announcing all backups, or all replayed work after a double loss, would tax runs without a fatal task. [Probes](#probes) solved it, and were removed.

If *every* borrowed task is fatal, 14 to 16 of 16 nodes end, in the traced run before any new epoch, as they do if every patch has a fatal task. All owners lend at once, so no
rule that reacts to a loss can bound that. With `--policy shuffle`, a patch changes its owner, which then forgot the losses: 6 to 15 nodes ended. [Many more seeds](bugs/engine/task-that-ends-its-thieves.md) found two further causes.

With a restart every second among 40 nodes, announcements to the next two ranks cost about 0.8 of 13 steps over 8 seeds, mostly in single delays of 0.4 s. The witnesses are now the
node's watchers, whose links are open already.

## Probes

These were built and then removed, because they [changed the results of correct programs](bugs/engine/probe-moves-file-offsets.md). The text describes them as built.

**Problem.** Up to the fourth death, a fatal task and four unrelated failures during a correct one give the survivors the same history. Failing then blames the correct task, and running it again ends
a fifth node. No rule over that history can avoid both, so the runtime needs an execution that cannot end a node.

| option | verdict |
|---|---|
| A new process that replays the saved task | It has its own threads, but must build the application again, and covers only tasks. Not built. |
| A child for every suspect call | A fork takes milliseconds, and two ordinary failures can make thousands of calls suspect. Not built. |
| **Built:** a fork inside the call's scope, after two losses in the call or four of nodes | It covers all four kinds of call. The child exits where the scope ends, and volunteers for the out-of-memory killer. |

A block or a message may lie in a link's shared memory, so the child first replaces those mappings with copies. Otherwise it would apply a task twice, or release a message that its parent still reads.
The simulator does not fork: it runs the call once, and a simulated kill throws instead of ending the node.

Simulated, with 16 nodes and one fatal task, under `--policy shuffle`:

| case | probes after a named loss only | also for twice-lost patches, and no loans of re-runs |
|---|---|---|
| The backup is forced to coincide with the thief's death. | 5 or 6 nodes in 15 of 40 seeds | 4 in all 60 |
| The task starts on a thief. | 3 or 4 in all 60, twice without a failure | 3 or 4 in all 60, each with a named failure |

The healthy path is unchanged: 12 simulated steps of `campaign.toml` on 24 nodes end at 12.134449 s before and 12.134450 s after, with the changes of lending.

The fifth and sixth nodes came from heirs that lent the task, and then ran its backup.

Of these changes, the barrier, the protected voters and the rule against loans of re-runs remain. A new attempt should use a new process, which shares no descriptor or lock with a node.

## On separate machines

The question that one host cannot answer: with real round trips and one core per machine, does each of 2 failures cost at most 3 s, and does the rate
then return to (N - 2)/N? The slowdown of d32fc89 showed from 63 machines on, and its cause does not depend on the size, so 32 machines are tried.

One-core virtual machines over TCP, `--keep-last 2`, every step committed, steps of about 1.2 s. Each row is one run of each build, alternately. The new build is 19b76c5 with the
detector above, before its last two changes. *Lost* is the time from the first fault to the end of the run, 30 s later, less 32/30 of the time that a run without faults took for the same steps.
The *rate* is that of the last 10 s over that run's; (N - 2)/N is 0.94. Before the faults the same ratio was 0.96 to 1.02 for `campaign`, and 0.88 to 1.17 for `solver`, which is the noise.

| workload | fault | apart | lost, d32fc89 | lost, now | rate, d32fc89 | rate, now | longest gaps, now |
|---|---|---|---|---|---|---|---|
| `campaign` | SIGKILL, first the coordinator | 1 s | 22.7 s | 0.8 s | 0.31 | 0.90 | 1.5, 1.5 s |
| `campaign` | SIGSTOP | 0 s | 0.1 s | 1.7 s | 1.01 | 0.90 | 2.6, 1.5 s |
| `campaign` | SIGSTOP, first the coordinator | 2.5 s | 18.6 s | 2.4 s | 0.29 | 0.93 | 2.9, 2.5 s |
| `campaign` | machines cut off | 3 s | 17.3 s | 2.5 s | 0.26 | 0.94 | 3.0, 2.2 s |
| `campaign` | SIGSTOP | 5 s | 15.8 s | 2.2 s | 0.51 | 0.93 | 2.7, 2.3 s |
| `solver` | SIGKILL | 1 s | 20.6 s | 2.3 s | gaps of 15 and 8 s | 0.97 | 1.8, 1.7 s |
| `solver` | SIGSTOP, first the coordinator | 3 s | gaps of 15 and 10 s | 5.4 s | | 0.84 | 3.2, 2.5 s |

So two failures cost at most 5.4 s together, against the goal of 6 s. The rate is within the noise of the goal, but for the last row. d32fc89 was still slow when its runs ended, except where both nodes
left in one epoch. The digests of all 80 steps equal the reference's in every run, and the new build evicted only the two victims in each.
