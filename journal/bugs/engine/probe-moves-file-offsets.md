# A probe changed the results of a correct program

**Found by** a model tester, on real processes, before any release.

**Symptom.** The tasks of a correct program read their rates from a Fortran direct-access file that `main` had opened. Two of 10 nodes were killed, and two more a second later.
The run committed wrong digests and exited with 0, in 2 of 2 runs. The build without [probes](../../suspect-calls.md#probes) was right.

**Cause.** After four losses, each call of a patch that had lost two owners first ran in a forked child. A child shares the offsets of its parent's open files. The Fortran runtime
caches the offset and omits a seek that seems needless, so the parent read the record after the right one.

The same kills showed other costs for correct programs, on a heavily loaded host, one run each:

| program | without probes | with probes |
|---|---|---|
| A task takes a spin lock, with 8 workers. | 6.6 s | 26.7 s and over 400 forks. One child inherited the held lock, and its healthy node was evicted at the task timeout. |
| A task has an OpenMP loop with 2 threads. | 6.4 s | 31.4 s, with two commits 12 s late. |
| Patches of 4 MB, with 8 workers. | 35 s, 261 MiB on the largest node | 87 s, 329 MiB with its children. The kills fell in different steps. |
| A task exceeds `--task-timeout`. | It is named, and gets 8 times the timeout. | It is "a thread outside any task", and gets twice the timeout. |

From the code, not reproduced: a child that the out-of-memory killer ends because of its copied pages fails the run.

**Fix.** The probes are removed. The other option was to open every file again in the child, bound its time, repeat a killed probe while the node is idle, and probe only calls in which a node was lost.
That was drafted and never run: the state that a child shares with its parent cannot be listed for arbitrary libraries, and a wrong result is worse than every bug that the probes had fixed.

**Cost.** Four bugs are open again, and none of them affects a saved step:

- [A correct task is blamed](kills-fail-correct-run.md) if, after other losses, two nodes fail while they run it and stay away.
- Under `node --restart`, a task that causes `SIGKILL` is retried after ever longer delays, and does not fail the run.
- A fatal task that also runs as a backup can end a fifth node.
- [Fatal tasks of several patches](fatal-tasks-cost-the-quorum.md) usually pause the run instead of failing it.

**Test.** `test_task_that_reads_an_open_file_is_unaffected_by_losses`, which failed with probes.
