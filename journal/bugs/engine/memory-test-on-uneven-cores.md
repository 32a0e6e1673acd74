# The memory test with 64 workers fails on a loaded machine

**Found by** a model tester: 3 of 67 runs on two loaded cores. The test runs only on an idle machine in CI, where it has not failed since the workers' arrays replace held records.

**Measured,** with 3 nodes on two cores of a machine at a load of about 80. The bound is 130 MiB. The parts are from the mappings of the largest node, sampled every 0.15 s.

| policy | runs | peak, MiB | over the bound | shared arenas | main heap | patches moved |
|---|---|---|---|---|---|---|
| `tiles`, the test itself | 25 | 108 to 136 | 5 | | | |
| `tiles` | 12 | 109 to 131 | 1 | 8 or more, 20 to 26 MiB | 28 to 47 MiB | 0 to 514 of 576 |
| `none` | 14 | 100 to 108 | 0 | 4, about 17 MiB | 26 to 39 MiB | 0 |

**Cause.** Balancing. The load makes the nodes unequally fast, so they lend tasks and move patches. Those messages touch the four arenas of the main links, which adds about 7 MiB. The runs with
moves also had the largest heaps. The bound is for a node's own fields, and the test assumes an equal share: a node with a quarter more patches has a bound of 137 MiB. The largest share was not
measured, because no report has it, so it is not shown that those runs kept their real bound.

**Fix.** The node needed room for those moves. At its peak, the links' arenas had 26 to 29 MiB, and a heap profile showed 16 MiB of held records, 11 of patches, 6 of codec workspaces
and 6 of staging buffers. Three changes remove about 12 MiB; they were not measured apart:

- Beyond 32 workers, the smallest window of a writer shrinks, to 3 MiB with 64 workers. A node maps four windows. Steps of over 10 MiB have a larger window anyway.
- A disk queue stages direct writes of up to 4 MiB in one huge page instead of two.
- Beyond 32 workers, the main thread's heap has no huge pages, like those of the workers.

| two loaded cores | runs | peak without moves, MiB | with 30 to 130 moves | with 180 to 390 moves |
|---|---|---|---|---|
| before | 6 | 108, 112 | 114 to 121 | 118 |
| one malloc arena, not kept | 5 | 106, 107 | 108 | 116, 118 |
| after | 12 | 93 to 96 | 97 to 104 | 108 to 118 |

One arena would make all workers contend for its lock. A limit on the codec's workspaces was not tried: it could block a worker behind a preempted one.

**Cost.** A staged write of 2 to 4 MiB takes two system calls until the queue has had a larger one. That was not timed.

**Test.** `test_memory_bound_holds_with_many_workers[64]`, unchanged. It then passed 25 of 25 runs on two loaded cores. It still assumes an equal share of the patches.
