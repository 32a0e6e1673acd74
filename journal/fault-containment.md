# Containing kernels that exit, crash or hang

## The problem

Release 0.1 caught fatal signals in a task, set a replicated variable, and died one second later. A second crash of the same
task failed the run. A small Fortran code, run as a new user would, showed what that missed:

| fault | 0.1 |
|---|---|
| `STOP` or `XERBLA` in one patch, 8 nodes | 4 to 6 nodes exit, the rest pause, and nothing names the task. `reference` exits with 0 at step 19 of 40. |
| A segmentation fault on 3 nodes | The first death pauses the run, so there is no second crash. |
| `abort` in every patch | All nodes die in different tasks. Nothing is archived. |
| `std::bad_alloc` on 1 of 6 nodes | The whole run fails. |
| One hung worker | The state stays `running`, at the old rate, and that node never exits. |

The design has to keep 3 nodes alive until the archive is complete, whatever the kernel does.

## Surviving the fault

Only the last option was built. The others were rejected on paper.

| option | verdict |
|---|---|
| Tasks in child processes | Catches everything, `SIGKILL` too, but every block would have to be in shared memory. |
| A supervisor process per node | `cluster.json`, Slurm's signals and `kill -STOP` would address the wrong process, and the inputs die with the child. |
| `atexit` | Misses `_exit`, and runs after the handlers and static destructors that were registered later. |
| Define `exit`, `_exit`, `_Exit` and `quick_exit` in the executable, and suspend the calling thread | The dynamic linker binds libgfortran's calls to them. Signal handlers take the same path. |

`__cxa_throw` is intercepted too, because the stack is gone when a `catch` runs. It also tells `std::bad_alloc` from an error
of the application, whatever wraps it later.

A node does not compute after a crash, since its memory may be corrupt. If it is needed, it calls `execve` on itself. That
keeps the process id, and ends a spinning thread. The first attempt failed with "Address already in use": Asio's sockets lack
`FD_CLOEXEC`.

**A wrong guess:** that the event loop would log the crash before it needed anything that the suspended thread held. After a
heap overrun, glibc aborts inside `free` with the arena locked, and the loop soon frees a worker's buffer. The run paused on 3
nodes, and on 6 it ended with an error that named no task. So the reporter now has its own thread, and first prepares an `execve` that carries the
incident in its environment. The suspended thread starts it after 2 s without a tick of the loop. An overrun in every patch now
fails the run in 4 to 5 s on 3, 4 and 6 nodes.

That was too late for an overrun in one patch. A deadlocked node is evicted after about 1.8 s and rejoins after 3 s or more, so
recovery passed the task to a third and a fourth node before the second incident was in the log. Now the reporter also sends the
incident to the next 3 members, as a client with its own thread and sockets, and they publish it. Delaying recovery instead was
rejected on paper: it would slow every real node failure. 36 runs each on 5 nodes, on a shared machine:

| | 2 nodes crashed | 3 | 4 |
|---|---|---|---|
| Published after the restart | 12 | 21 | 3 |
| Sent to 3 members | 36 | 0 | 0 |

The cost: the run can now end before the second node has restarted, which then looks for the cluster until `run` ends it.
11 of the 36 runs took 14 to 17 s, and the others 4 to 5 s.

## Code or machine

One task that crashes on two nodes is a bug. If every patch crashes, no task need repeat, so a third crash also fails the run:
it is one more than the node failures that are promised. On 3 nodes a restarted node gets its own patches back, because its
copies rank first in the census. A fault that persists on one of only 3 nodes therefore fails the run. It could not have continued anyway.

Incidents outlive an invocation in the log. Instead of erasing them at the end, which a kill would skip, a process ignores
those from before its first epoch.

## The failing step

Computation runs up to 8 steps ahead of the commits. Failing at once lost correct steps, and a fast node could report a later
step than `reference`. Now the failed activation just stays unfinished, and the failure is reported when the previous step
commits. If that step is not stored, the deadlock detector's poll finds when all nodes have finished it. This adds no message
to a healthy run.

## Hung or long

| option | verdict |
|---|---|
| Judge by CPU time | An endless loop computes, and a long task may sleep. |
| Run a copy on another node, and keep the original | Loses no work. But a worker can hang outside any task, and inputs that are written in place are gone. Worth another look once tasks can be lent. |
| A fixed timeout | A longer task never finishes. |
| Restart the node, with a timeout that grows with the evidence | Chosen: recovery already re-runs a lost node's work. |

With a factor of 2 per repetition, a task of 90 s would lose 15 + 30 + 60 s. With 8 it loses 15 s. If all tasks are long, all
nodes would restart together, so each overdue task ahead of a node doubles its timeout. With tasks of 5 s on 8 nodes and a
timeout of 2 s, 2 nodes restarted, none exited, and the run finished. A node on which every task hung restarted once, and then exited.

`execve` waits for a thread in uninterruptible sleep or under `ptrace`. So a node whose worker does not answer a signal exits instead.

## The inputs of the failed task

They are encoded after the fault, so the healthy path copies only what the task may overwrite in place. Mesh kernels write to
scratch blocks, and need no copy. Cost of the call scope and that copy, in a loop with warm caches (`-O1`, a shared machine, 3 runs):

| written in place | ns per task |
|---|---|
| nothing | 32 to 51 |
| 8 KiB | 244 to 324 |
| 64 KiB, the limit | 1,525 to 1,602 |

The limit is under 1% of the shortest task of 0.2 ms.

## Not contained

`SIGKILL` and a raw `exit_group` look like the loss of a node. So does memory corruption that crashes the runtime after the
task has returned. A task that causes these on every node still ends one node after another.
