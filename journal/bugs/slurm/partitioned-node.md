# Lead: a partitioned node kept a stopped Slurm job running

**Found by** a model tester of the job script. **Verdict:** reproduced only if the stop does not reach the node, and left unchanged.
Each case ran once with Slurm 22.05, with blackhole routes on one host, which kept the campaign directory.

| hosts | the host is cut off from | stop | result |
|---|---|---|---|
| 4 | the other hosts | SIGUSR1, or `stop` | Requeued after 63 and 64 s. |
| 4 | the other hosts and Slurm's controller | `stop` | The script requested the requeue after 64 s. The job was then `COMPLETING`. |
| 3, so the run is paused | the other hosts | `stop`, which reaches all nodes | Requeued after 94 s. |
| 3, so the run is paused | the other hosts and the client | `stop` | Still `RUNNING` after 130 s. Requeued 98 s after a later SIGUSR1. |

In the last case the node stays paused, [as documented](../../../docs/internals/membership.md#joining-and-rejoining), and its heartbeat keeps the stopped
nodes from reporting the end. They can't tell it from [a majority that still has unarchived steps](stop-of-an-isolated-node.md).
`srun` can't forward a signal to that host either, so the job ends after Slurm's own signal before the time limit.
