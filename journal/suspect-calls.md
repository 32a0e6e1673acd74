# Announce only the calls that can have caused two losses

**Problem.** To [name a task that causes SIGKILL](bugs/engine/sigkill-in-task.md), every call of every node waited for a round trip to a witness, for 8 steps
after any two failures. On 63 and on 499 machines those steps took 3 to 4 times as long. The simulator does not run the detector, so no simulation showed it.

| option | verdict |
|---|---|
| A local record, in a file or in shared memory | It outlives the process, but only its own host can read it, and nothing runs there until a restart. It cannot stop the next node from running the task. `run` has it (`CallTable`). |
| Announce without waiting | A process that is killed with unread input resets its connections, which can discard the announcement. |
| Announce all work of the lost nodes | Their heirs are the critical path, for 8 steps. The bound cannot be tighter: nobody knows how far a lost node had come. |
| Announce everything, but only until the next commit | Calculated from the segment counts below: one such step in six is still 3.3 times the traffic. |
| Mark the tasks that were lost with a thief | Exact, but the mark must travel with the execution, and workers read it while the owner sets it. Left for [A3](recovery-plan.md). |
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

**Limits.** The simulator still does not run the announcements; only the selection is a pure class with unit tests. With a long commit interval, each compute task
of the replay after a second failure still waits for a round trip. If a node lags behind the fatal step at the second loss, one more node can end before the task is named.

## On separate machines

The question that one host cannot answer: with real round trips and one core per machine, does each of 2 failures cost at most 3 s, and does the rate
then return to (N - 2)/N? The slowdown of d32fc89 showed from 63 machines on, and its cause does not depend on the size, so 32 machines are tried.
