# Shards: light patches without the node lock

[Visits](visits.md) have replaced this design.

**Problem.** A heat patch of 16^3 cells computes for about 9 us a step. Each step of it was four jobs through the ready queue, each
taken and completed under the node lock, and at each the patch was cold again. Halos of one-stage steps were held back for up to 50 ms.
The target was 2 to 3 us of runtime per patch and stage, and no loss from more workers per node.

## Options

| option | result |
|---|---|
| Continue with the same patch, but take the lock for each job | Not built. With 32 workers and 15 us per patch, all bookkeeping of a patch would have to fit in 0.5 us. |
| A lock per activation, and delivery from worker to worker | Not built. Recovery, loans and the deadlock detector read activations under the node lock. |
| **A worker owns a range of light patches for many steps, and reports effects every 250 us** | Chosen. Heavy tasks stay in the ready queue, where they can be lent. |

A new epoch fixes the owners of every step that a node may have started, and a running shard cannot be asked. So each slice
gets a newest step in advance, which the router counts as started.

## Measurements

A 32-core virtual machine that ran nothing else, at 543f8ca: `--pin --commit-interval 100`, data in `/dev/shm`, variants alternating.
Milliseconds per step in 3 runs of 100, 200 and 25 steps, start and commit included. Euler is `nudge_flux_euler`. Equal runs differ by up to 45%.

| nodes x workers | heat, 16^3 | heat, 32^3 | Euler |
|---|---|---|---|
| 16 x 1 | 12.7, 13.2, 12.7 | 6.6, 7.0, 6.6 | 80, 68, 69 |
| 4 x 4 | 14.3, 16.6, 13.6 | 6.1, 6.7, 6.1 | 69, 63, 62 |
| 30 x 1 | 9.1, 9.1, 8.1 | 6.6, 5.0, 4.5 | 57, 51, 56 |
| 3 x 10 | 13.3, 13.5, 10.7 | 5.8, 4.4, 4.5 | 46, 43, 47 |

Each change by itself:

| variant | heat 16^3, 4 x 4 | heat 16^3, 3 x 10 | heat 32^3, 3 x 10 |
|---|---|---|---|
| as built | 14.3, 16.6, 13.6 | 13.3, 13.5, 10.7 | 5.8, 4.4, 4.5 |
| without shards | 19.4, 17.3, 18.8 | 20.6, 17.9, 26.6 | 7.2, 6.2, 7.9 |
| without the order by early messages | 14.4, 12.9, 13.7 | | |
| without the buffer cache | 16.4, 13.5, 14.8 | | |
| without lending between shards | | 13.1, 9.5, 13.0 | 5.0, 4.7, 5.5 |
| idle workers spin for 200 us (not adopted) | | 12.3, 10.9, 13.2 | 5.1, 4.6, 6.0 |
| slices of 750 us (not adopted) | | 11.7, 9.8, 11.6 | 4.9, 4.8, 6.1 |
| flush only when half the workers are idle (not adopted) | | 10.1, 9.8, 12.8 | 5.3, 5.0, 6.1 |
| `--policy none` | 9.7, 8.7, 9.4 | 7.2, 5.9, 8.2 | 4.2, 4.2, 5.1 |

Shards gain 1.3 to 1.6x. The order, the cache and lending show no gain beyond the noise here. Lending has no imbalance to remove on
this load, and was not measured on an uneven one.

The surprise was the last row. The balancer surveyed nearly every step, and each survey takes every patch out of its shard. That also
leaves the order no second step to run. With `--policy none`, 55 to 80% of visits had the next step's halos too. The balancer has since
been given a price of 5 us per patch for a survey; the table was not measured again. Taking the newest such patch first, in
place of the oldest, lowered that share to 36 to 41%, and was dropped.

## The flush rule

The former rule had five constants, and estimated a stage's length from the previous step's, idle time included. Now the first compute
task of a new stage sends the batches. The queue runs the oldest stage first, so the halos of the previous stage are then complete. The
trigger fires only for a stage beyond all earlier ones: otherwise each late batch would start a few tasks, whose halos would go to several
peers at once, and the messages would multiply. Uniform heat was 47% idle in release 0.1, and is 15 to 21% idle on 16 nodes above; the rule
was not measured apart from the other changes.

## What remains

The target of 2 to 3 us is missed. In a profile of 16^3 heat on a busy host, with a survey in nearly every step, the process took 37 us per patch and
step. The mesh library's copies took 20% and the kernel 10%. The runtime's larger items were the prefetch of a task's inputs (4%), delivery (5%) and
the allocator (6%), about 5.5 us together. Removing the prefetch of messages changed nothing measurable.

With 16^3 patches, more workers per node are still slower than more nodes. The likely cause is that patches enter and leave shards under the node lock.
