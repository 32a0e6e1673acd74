# Each worker's heap kept its own peak of messages (open on a disk)

**Found by** a model developer of the [extra checkpoints](../../retention-in-memory.md). With 8 workers and a data directory in RAM, a chain with heavy traffic took up to 258 MiB against a bound of 132.

**Cause.** The patches change workers, and a freed buffer returns to the malloc arena that allocated it. So a node kept the sum of its arenas' peaks. With 33 workers, which share two arenas, it took 120 MiB.

| 3 nodes of 8 workers, 2.5 MiB a step and link, 4 loaded cores | 2 patches a node, MiB | 16 patches |
|---|---|---|
| before | 196, 211, 238 | 205 |
| a pool for the retained messages that a checkpoint releases, not kept | 183, 200 | 173 |
| **a pool for all buffers of 4 KiB to 2 MiB** | 98, 98, 99, 102 | 124 |

The first pool left out the received messages. Fewer arenas would slow every run in RAM, because they are chosen before the threads start.

**Fix.** Once a node with several workers holds half of its limit and cannot spill, those buffers pass through one `SharedBlockPool`, until the process ends. A request for a size that
the pool lacks frees as many bytes of other sizes, so the pool needs no capacity.

**Cost.** Such a node takes a lock for each of those buffers, and bypasses its workers' caches. With 4 workers and messages of 4 KiB, three alternating runs took 4.0, 4.1 and 3.3 s before,
and 4.1, 4.2 and 3.9 s after. More cores were not measured. Other nodes read one more pointer.

**Open.** A node that spills to a disk took 140 to 155 MiB in the same case. The pool would put its lock into every solver run with long steps, so it was not enabled there.
Smaller buffers still use the arenas.

**Tests.** `test_memory_bound_holds_with_eight_workers_in_ram` and `SharedBlockPoolTest.*`. `test_memory_bound_holds_with_eight_workers_that_spill` is expected to fail.
