# Callbacks that grow with the cluster

**Problem.** The simulator charged a fixed time per callback, so it had hidden the lookup of ids and the plan of loans. To find the rest, a temporary build timed every
callback of 4,000 simulated nodes, by the type of its message. The machine was busy and the caches cold, so the times are high.

| longest callback, on the root | real ms at 4,000 nodes | now |
|---|---|---|
| a survey that lists 18,000 tiles | 65 to 97 | charged, and priced by the planner |
| a survey without tiles | 25 (0.5 at 256 nodes) | likewise |
| a round of health samples, every second | 56 | bounded by a filter, and charged |
| the plan of a recovery | 9 | charged |
| decoding the first view | 79, once | not charged: simulated nodes share it |
| a log entry at the end of the run | 83, once | not identified |

**Surveys** stay linear: 2 us per node and 1 us per tile. But the schedule spends a fixed share of the root's time on surveys without a gain, and had priced only their
messages. With the planning time in that price, they become rarer as the cluster grows. A survey that pays still blocks the root, for an estimated 20 ms at 10,000 nodes, or
0.2 s with tiles. The next step is to plan in a background job, or per group.

**Health samples** would have blocked the root for 14% of the time at 10,000 nodes, and every step passes through it. Analyzing each group separately would miss a slow rack, whose
own median is slow. So the root still decides. Above 512 nodes, each subtree forwards about its share of 128 representative samples, chosen by a hash of the id, for the medians. It
adds those that exceed twice its median, the 4 highest of each measure, and those that concern a degraded node. If a whole subtree is slow, the root learns of a few of its
nodes at a time.

**Ids.** `add_local_summaries` now moves the lists instead of copying them. `create_local_report` sorts them only up to 65,536 ids, and leaves more to the lookup, which works in slices.

**Names.** Every Slurm task resolved each of the 1 + N/16 seeds twice, and a third time if it asked for the run's options. It now resolves the first 4, its own, and at most 16 aliases.

**Record searches** asked 3, 15, 63 members and so on, directly. They now ask 15, and then follow the tree. That still reaches every member, since only that proves that no copy exists, but opens no link
except from a holder.

## Results

Simulated on `fast`, one seed, before the engine's queues per worker. `campaign.toml` with 12 patches of 4 x 4 cells per node and one worker, steps 2 to 12, on the node with the highest total:

| nodes | KB sent per step | ms of CPU per step outside tasks | longest callback, ms | MB sent until the first commit |
|---|---|---|---|---|
| 256 | 91 | 6.4 | 1.8 | 0.2 |
| 10,000 | 70 | 12.7 | 25 | 8.3 |

So the steps stay within a factor of 2, barely. The start does not: the root sends the view and the tile table to each child.

Two other goals were missed, and [scale-limits](scale-limits.md) continues with them:

- `campaign.toml` with patches of 8 x 8 and 32 workers should take 43 ms a step on 10,000 nodes. Steps 5 to 8 take 50 ms on 256 nodes and 55 on 2,000, where they took 49 and 51 before surveys
  were charged. The last figure of 55 also includes the end of its run. So most of the gap to the critical path of 40 ms does not come from the cluster's size. 10,000 such nodes need about 40 GB, and were not run.
- `strong_scaled.toml` should spend 80% in tasks on 1,024 nodes of 32 workers with 50 Gbit/s. On 128 such nodes, which take 15 GB, it spends 15% over 6 steps. A node sends 45 MB a step for 17 ms of tasks,
  and the model charges all those bytes to one event loop, which is 73% busy, two thirds of that with copies. The model needs a thread per data link, and a disk as fast as memory, before it can answer this.

`blob` with 4 unrefined patches of 16 x 16 cells per node and tasks of 100 us takes 91 ms a step on 64 nodes, 62 on 256 and 77 on 2,000, over its first 3 steps. That includes
the day's changes to the solvers, and the iteration counts differ with the mesh. The former build was not run on these inputs, and `edge` was not measured.

`tests/test_cluster_growth.py` compares the busiest node of 529 and 2,116 simulated nodes. [Its first form](bugs/simulator/growth-test-compared-unlike-runs.md) passed by accident.
