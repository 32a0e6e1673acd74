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
