# Visits: one path for light and heavy tasks

**Problem.** [Shards](shards.md) and the ready queue's short jobs were two implementations of one state machine: delivery, stage changes and the end of
a step. A heat patch of 16^3 cells took 36 us a step on 4 cores, of which the engine and the task graph had 27%. Each message touched about 12 cache
lines of its destination, which the kernels in between had evicted. Patches entered and left shards under the node lock at every survey and commit.

## Options

| option | result |
|---|---|
| Every patch stays in a shard, and heavy tasks are its effects | Not built. A loan copies the patch's execution, which the shard may be changing. |
| A lock per patch, and delivery from worker to worker | Not built. The effects of one patch could reach the engine out of order. |
| **Patches are checked out under the node lock for one visit. Messages wait in mailboxes that only count them** | Chosen. The core stays single-threaded, and a delivery touches 3 cache lines. |

## CPU time per task

`perf` of 4 nodes on 4 cores of a busy host, alternating with 6ca6172. Microseconds in the workers' user code outside the application, the mesh
library, the allocator and compression. The host's speed varies by 1.7x, so each figure is followed by the time of the application and the mesh library.

| case | unit | 6ca6172 | now |
|---|---|---|---|
| heat, 16^3 patches | 2 tasks and 6 messages | 12.4 (16.4), 12.7 (16.3), 11.6 (15.9) | 8.2 (14.8), 10.9 (18.5), 5.7 (10.7) |
| heat, 4^3 patches | the same | 7.8 (3.3), 6.6 (3.1), 7.1 (3.3) | 4.0 (2.0), 5.8 (3.0), 6.2 (3.3) |
| `uniform.toml` | a compute task | 8.9 (234) | 9.6 (239) |

So a light task costs 3 to 4 us instead of 3.5 to 6, a heavy one no less than before, and **the aim of 1 us is missed.** Visits alone gained nothing
measurable: 2.92 and 2.79 s against 2.85 and 3.00 s on 16^3 heat. The guess that cold destinations dominate was wrong. `callgrind` counts about
18,000 instructions per patch and step, spread over 50 functions, and cores that share their units with another thread take 5 us for that many.

| change | evidence |
|---|---|
| No index for up to 8 ports, and a task's next declared port is tried first | 1,880 instructions to 720 |
| Equal checksums of the sent-to and received-from peers replace a hash set | 1,870 instructions to 290 |
| A delivery moves the payload, and does not touch its reference count | 2.8% of the samples to 0.7% |
| `InputGuard` samples aligned cache lines, not 128 bytes at any offset | 4.8% to 2.6%. Without any guard, user time falls by 3%: the kernel needs those lines next |
| Light tasks back up 4 KiB for `replay`, not 64 | `memmove` in `nudge_poisson`: 8.4% to 2.0% |
| The message header is padded from 21 bytes to 24, so received halos need no copy to align them | `memmove` with 32^3 patches: 2.0% to 0.2%, in one profile. Their cache misses remain, in the unpacking |
| No prefetch of a task's blocks | No change, so it was deleted |
| Not adopted: retained halos copied into slabs, so that their buffers are reused | The copy took 3.8 to 4.1%, and saved 2% in the allocator and 2 to 6% in page faults. Wall time 1.83 and 2.02 s against 2.02 and 1.95 |
| Not built: keeping a stage's graph between steps | Building it is a fifth of the instructions. It needs a promise in the core API, and a solver's tags change in every stage |

Page faults stop after the first commit: 40,000 in the first 2 s of heat on 4 nodes, and at most 70 a second afterwards. Touching that memory for the
first time takes 2 to 8% of a run of 3 s. `uniform.toml` keeps about 60 a second per node. One step of `run` on 4 nodes takes 0.2 s from start to exit.

## Order and flushes

Red-black order reaches 1.3 to 1.6 steps per visit, and so does arrival order with border patches first. It uses 3 to 4% less user time (25.0 to 26.7 s
against 25.9 to 27.4 s on 16 nodes). No order can gain much more: with 9 patches per node, which stay in the cache, a step of a patch is only 3.5 us faster.

The larger loss was idle time. Interior patches run ahead, so the node rarely begins a *new* stage, and the halos of the border waited until a worker
was idle. Shortening the timer to 3 times the cost of a flush cut the idle time of 32^3 heat on 16 nodes from 31 to 33% to 8 to 14%, but would multiply the
messages of heavy tasks on separate machines. So the rule counts visits of stages behind the newest, which only light patches make. On 4 nodes, two runs each:

| such flushes per stage | 16^3: s, idle | 32^3: s, idle | Poisson, s |
|---|---|---|---|
| none | 2.54, 3.01; 28 to 33% | 2.44, 3.35; 39 to 41% | 2.07, 2.16 |
| 2 | 2.28, 2.37; 11 to 12% | 2.29, 2.31; 30 to 32% | 2.01, 2.05 |
| **4** | 2.23, 2.24; 10% | 2.16, 2.26; 23% | 2.07, 2.10 |
| 8 | 2.22, 2.33; 7 to 9% | 2.11, 2.27; 16 to 22% | 2.00, 2.06 |

On 16 nodes of an idle machine, 32^3 heat took 1.81 to 1.90 s with the rule, and 2.09 to 2.25 s without. It was not measured on separate machines.

## Many workers

I expected 0.4 us under the node lock per patch and step. It is 2 us, so 10 workers hold the lock for 40 to 50% of the time: most lines come from another core's
cache, and a batch has only 4 to 7 visits. The shards did more outside the lock, and were faster here until idle workers polled. Heat with 16^3 patches,
200 steps on 3 nodes of 10 workers, on an idle machine:

| variant | s |
|---|---|
| shards (6ca6172) | 1.33, 1.39, 1.41 |
| visits | 1.72, 1.78, 1.88 |
| and `--policy none` | 1.51, 1.52, 1.63 |
| without the flushes above | 1.64, 1.65, 1.67 |
| with batches of 250 to 500 us (not adopted) | 1.44, 1.47, 1.59 |
| **with idle workers polling for 200 us** | 1.36, 1.40, 1.40 |

The second row always ran right after 30 nodes, and the later ones did not, so it may be too high. Polling for 1 ms also cut a Poisson solve on 4 nodes of
4 workers by 7 to 14%, and gained nothing with one worker. Ranges of ids per worker, in place of the worker of the last visit, and prefetches in three passes
under the lock lowered the time under it by about 10%, which is within the noise.

By those 2 us, the lock is saturated at about 16 workers with patches this small. That was not measured, since a run needs 3 nodes and the machine has 32 cores.
The next step would be a lock per mailbox, so that workers deliver to each other directly.

## Faults found on the way

- The back pressure of spilled messages had been put on the lender's notification, and not on the start of jobs, so it never slowed a node. Heat on 16 nodes with one disk
  takes 4 to 12% longer with it, which is the price of the memory bound.
- A mailbox that waits for as many messages as a task has empty ports never fills if the task declares one message twice.
