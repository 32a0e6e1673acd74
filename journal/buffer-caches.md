# Buffer caches that grow with the patches

**Problem.** The workers' buffer caches shared 8 MiB, to keep the [memory bound](bugs/engine/memory-per-worker.md). With 28 workers a cache was smaller than
a patch of 32^3 cells, so each task went to the two shared malloc arenas. On an idle machine at d32fc89, a throwaway cache of 4 MiB per worker took such a heat
step from 4.8 to 2.8 ms, and an arena per worker to 3.0 ms.

All figures below are from a 32-core machine that was shared, at a load of 20 to 100. Times vary by a factor of 2 between runs, so they support
only the direction. Every timed run's digests equalled the reference's.

## Options

Heat with patches of 32^3 cells and 128 MiB of fields. A node of 24 workers owned all patches, through a throwaway switch, and every 100th of 200 steps was
committed. Median (range) of 3 alternating runs. The libraries were preloaded, with the hand-written cache off. The last column is the peak of
`test_memory_bound_holds_with_many_workers`, with 64 workers and 6 MiB of fields, in 2 runs. Its bound is 130 MiB.

| option | ms per step | second series | peak MiB | MiB in the test |
|---|---|---|---|---|
| before | 10.4 (9.7 to 15.7) | 30.6 (28.6 to 32.1) | 301 | 115, 113 |
| 4 MiB of cache per worker | 12.0 (7.4 to 12.5) | 24.8 (14.0 to 26.0) | 265 | 164, 164 |
| 32 arenas | 10.0 (8.8 to 12.8) | | 517 | 198, 150 |
| 4 MiB and 32 arenas | 8.5 (7.6 to 9.3) | 23.0 (19.7 to 27.5) | 270 | 224, 194 |
| 4 MiB and 8 arenas | 9.2 (7.7 to 13.2) | | 268 | 175, 174 |
| mimalloc 2.0.9 | 11.8 (10.7 to 12.5) | | 546 | |
| jemalloc 5.3.0 | 11.2 (10.7 to 12.4) | | 524 | |
| tcmalloc 2.10 | 10.7 (10.0 to 14.0) | | 276 | |

With patches of 16^3 cells, the second series gave 31.8 (31.1 to 47.8) ms before, 48.5 (28.5 to 59.7) with the cache, and 45.8 (35.9 to 52.9) with both.
On the idle machine the cache had made no difference there: 9.6 and 9.9 ms.

- **No library.** None was faster than the old settings, and two nearly doubled the peak. That agrees with [worker-scheduling.md](worker-scheduling.md).
- **No constant cache per worker.** It exceeds the bound on a node with many workers and little state, which has no use for it.
- **No more arenas, for now.** They exceed the bound, or leave it a margin of 5%: 8 arenas alone took 123 and 124 MiB in the test. glibc fixes their number
  before the node knows its patches. What they add to the larger caches was within the noise. Measure that on an idle machine before raising the bound for them.
- **Chosen:** the caches share 8 MiB plus half of the size of the node's patches, with at most 4 MiB each. The bound stays as it is. A worker sets its capacity
  before each job, so it follows regrids and moves. One worker has 4 MiB, as before.

I had expected larger caches to raise the peak. With large fields they lowered it, by 36 to 58 MiB.

## The committed change against its parent

The same heat case, in ms per step, 3 alternating runs:

| nodes | parent | changed | peak MiB |
|---|---|---|---|
| 24, 2 and 2 workers, default policy, 400 steps | 27.1 (26.3 to 28.6) | 24.7 (11.1 to 31.3) | 341, then 315 |
| 3 of 9 workers, whose caches already held a patch | 10.8, 11.7, 10.6 | 10.0, 9.7, 11.7 | 163, then 166 |
| 4 of 1 worker | 20.7, 20.9, 13.2 | 29.4, 12.7, 13.5 | 137 in both |

The changed program also had the commits of [long-chains.md](long-chains.md) and [idle-owner-loans.md](idle-owner-loans.md). These runs do not establish a gain
in speed. The evidence for it is the throwaway measurement on the idle machine.
