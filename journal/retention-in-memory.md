# Bounding the retained data where nothing can be spilled

**Problem.** With a data directory in RAM, or a disk without space, a node kept its sent messages, its early messages and the `kStep` results until the next
commit or checkpoint, for up to 256 steps. A sender could also run 8 steps ahead of a slow destination.

## Options

| option | verdict |
|---|---|
| Spill to the directory in RAM again. | It lowers the resident size and frees no memory. |
| Discard the oldest messages, as on a failed disk. | The only way to bound one step. But any crash would then restart the survivors, which breaks the promise that only lost work is repeated. |
| A short fixed checkpoint interval in RAM. | It taxes every run with few messages, and a disk can fill at any time. |
| Checkpoint steps in the tile table, whose last step no node passes. | `--policy none` opens all steps at once, and the tables of a failed epoch would have to be merged. |
| **A checkpoint on request, through the log.** | Chosen, with backpressure and compression. |

## Extra checkpoints

A patch creates its record as it finishes a step, so all nodes must know of the checkpoint before any patch does that. The root therefore suspends the members' later steps, and logs the first
step that none has begun. The entry is void after its epoch, so a member finds it at the latest with the next view, and either ends its suspension. The requester suspends itself at once.
One request is served per durable step. A node that finds other checkpoints in the log than it has used restarts; only a restart of the log from an older copy can cause that.

A request needs half of the limit, and backpressure the whole, so that the nodes compute while the checkpoint is stored. Backpressure always allows the next stored step.

The first campaigns failed in 18 of 300 seeds, with lost work counts or without progress. The requested step was after the final one, and took over the final commit's pending work. Such a step is now ignored.
After that, 150 seeds each of 7 kinds of scenario passed with `--diskless` and commit intervals raised to 4 to 36 steps.

## Compression

Beyond the limit, a part that LZ4 halves is replaced by its compressed copy. After one that it does not halve, 7 are skipped. This runs under the node lock, so it starts only where the bound is at stake.
It helps constant or sparse messages, such as those of the two reproductions, and not fields of real numbers.

## Results

Peak MiB of the largest of 3 nodes with one worker, in single runs on 4 loaded cores, with `--policy none`. The bound is 100 MiB. The first two rows took no longer than before.

| chain of 6 patches | before | constant data | random data |
|---|---|---|---|
| 100 steps of 2.5 MiB of messages a link, `--commit-interval 256` | 306 | 95 | 81 |
| 100 steps of 2.5 MiB of results | 282 | 79 | 77 |
| as the first, with 1,000 steps | | | 88 |
| 10 steps of 19 MiB to a slow patch, every step committed | | | 94 |
| 2 steps of 125 MiB to a slow patch | | 100 | |

**Cost.** A node that cannot spill, and whose messages of one step exceed its limit, no longer computes the next step while one commits. Each extra checkpoint suspends new steps for a round
through the tree and one log entry, and stores the state on 3 nodes. The wire format has three more messages, and the log a variable.

Three alternating runs on a 32-core virtual machine compared 3d69ded9 with 53e43df1, which also has other fixes. They had 3 nodes of 10 workers, data in RAM, and every step committed, so no extra
checkpoint occurred. The CPU time rose by 1%, and the geometric mean stayed within the former range. The first run of 3d69ded9 waited three times as long for its host's cores.

| ms a step | 3d69ded9 | 53e43df1 |
|---|---|---|
| `heat` | 44.9, 38.9, 37.6 | 36.7, 32.3, 33.6 |
| `euler` | 160.2, 110.3, 113.4 | 116.4, 117.6, 114.2 |
| `blob` | 69.2, 47.2, 48.5 | 60.6, 52.1, 57.5 |

## What is left

- The incompressible messages of one step stay in memory: `test_memory_bound_holds_with_one_long_step_in_ram`. A visit reserves up to 3 steps ahead, so the checkpoint can be 4 steps away.
  It is further away if patches that depend on no others have run ahead. A recipient's early messages are bounded by the sum of its senders' limits.
- A node that can spill [exceeds its bound with 8 workers](bugs/engine/messages-in-many-arenas.md).
