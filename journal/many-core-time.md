# Where the time of many-core nodes goes

The six light cases of `benchmarks/many_core_suite.py`: 3 nodes of 10 workers on one idle virtual machine with 32 EPYC cores, TCP over loopback, data in RAM, every step committed. All digests equalled the reference's.
That is the largest size at hand for nodes of many workers. Each series ran on a fresh machine of that kind, and those differ by about 10%.

## The time beside the limit

`benchmarks/machine_rates.py` gives the first four rates, on data beyond the caches. The others are the best times of [commit-costs.md](commit-costs.md#the-parts).

| ns of one core per byte | one core busy, median of 3 | 30 cores busy, one run |
|---|---|---|
| copy in memory | 0.11 | 0.66, so the machine reads and writes 91 GB/s |
| send and receive over TCP | 0.57 | 0.96 |
| overwrite a file in RAM | 0.25 | 0.98 |
| write a new file there | 0.49 | 1.16 |
| authentication; hash; packing with its check | 0.13; 0.02; 0.31 | |
| **a stored byte:** 2 transfers, 4 tags, 3 hashes and 3 overwrites | **2.5** | **5.4** |

The *limit* is the CPU time of the tasks, of one hash of the state, of packing it where it shrinks, and of the stored bytes at 2.5 ns, divided by 30 cores. It takes the kernels as they are, and counts no halo, no bookkeeping and no
wait. The *memory* bound is one read and one write of the state, and 7 passes over the stored bytes, at 91 GB/s. Times are ms per step, with the cold start; median (range) of 3 runs.

| case | tasks, CPU ms | state; one stored copy, MB | memory | **limit** | the limit at 5.4 ns | **measured** | over the limit |
|---|---|---|---|---|---|---|---|
| `strong_scaled` | 820 | 25; 25 | 2 | 29 | 32 | 39.0 (38.9 to 39.3) | 1.3 |
| `light_kernel` | 3,490 | 283; 281 | 28 | 140 | 167 | 182 (182 to 185) | 1.3 |
| `euler` | 830 | 277; 129 | 16 | 41 | 54 | 93 (88 to 101) | 2.3 |
| `edge` | 1,070 | 156; 66 | 9 | 43 | 49 | 108 (101 to 109) | 2.5 |
| `blob` | 250 | 119; 34 | 5 | 12 | 16 | 35.1 (34.3 to 38.5) | 2.8 |
| `heat` | 42 | 134; 44 | 6 | 6.5 | 11 | 26.3 (24.8 to 26.6) | 4.0 |

The critical path was not computed. `blob` [waits 32 times per step](two-plane-engine.md#the-second-round-where-the-time-goes), and a hop takes [70 to 150 us](solver-speed.md#against-the-goals), so its hops alone take 2 to 5 ms.

## The shares

`benchmarks/many_core_time.py` samples all cores with `perf`, which lengthens a step by about 10%. Percent of the 30 cores after the second commit, one run each. *Computing* is everything else that workers do in user mode: tasks,
halo copies and bookkeeping. *Sending* is the link threads, *writing* the disk threads, and *other* the event loops and the workers' page faults and system calls. *Idle* is polling and sleep. The last column is the report's, for the whole run.

| before [the urgent threads](link-threads.md#threads-of-their-own-for-halos-and-copies-in-the-idle-time) | ms | computing | codec | sending | writing | other | idle | workers wait for: halos, sums, other workers or the tile table, storage |
|---|---|---|---|---|---|---|---|---|
| `strong_scaled` | 44 | 74 | 0 | 6 | 3 | 5 | 12 | 4, 1, 8, 0 |
| `light_kernel` | 208 | 68 | 0 | 12 | 8 | 3 | 8 | 1, 3, 4, 0 |
| `euler` | 117 | 47 | 5 | 13 | 8 | 6 | 21 | 11, 4, 6, 0 |
| `edge` | 132 | 55 | 2 | 8 | 4 | 8 | 24 | 12, 6, 7, 0 |
| `blob` | 48 | 42 | 3 | 7 | 5 | 10 | 34 | 14, 3, 9, 0 |
| `heat` | 30 | 28 | 16 | 14 | 11 | 7 | 24 | 4, 0, 6, 9 |

| after them | ms | computing | codec and hashes | sending | writing | other | idle | the same waits |
|---|---|---|---|---|---|---|---|---|
| `euler` | 104 | 46 | 8 | 15 | 9 | 6 | 17 | 12, 8, 7, 0 |
| `edge` | 102 | 55 | 4 | 9 | 5 | 7 | 20 | 12, 6, 6, 0 |
| `blob` | 39 | 41 | 6 | 8 | 6 | 9 | 30 | 25, 4, 11, 0 |

In the first table, the hashes and the clock readings of polling workers (up to 3 points each) count as computing, and the report still gave 2 to 19 points of the waits to recovery. The host disturbed `edge` and `heat` there.

## The cold start and the tail

From the runs of the first table. The last columns are from a second, traced run: the median time from the end of one step until that share of the 30 workers had ended their last job of the next. No barrier ends a step, and tracing
takes the node lock, so these are upper bounds.

| case | ms to the second commit | idle in that time, % | longest commit gap, ms | ms until 50% | 90% | the last worker |
|---|---|---|---|---|---|---|
| `strong_scaled` | 92 | 29 | 57 | 42 | 44 | 46 |
| `light_kernel` | 526 | 16 | 255 | 189 | 204 | 220 |
| `euler` | 181 | 62 | 247 | 110 | 114 | 115 |
| `edge` | 326 | 20 | 192 | 167 | 176 | 178 |
| `blob` | 70 | 61 | 176 | 31 | 34 | 38 |
| `heat` | 175 | 31 | 93 | 20 | 44 | 46 |

The tail from 90% to the last worker is 1 to 10% of a step, because the workers of a node steal from each other. The last workers are those of the node with more work. Timelines of the samples, in columns of 4 or 5 ms per node, showed:

- **`euler` hardly computes for its first 0.3 s,** an eighth of the run. Two steps only refine the initial mesh, and the moves that follow are unpacked by the receiver's event loop, whose largest item is page faults. The first large messages also take the
  main link, as the data links open only then. Together that is about 160 ms of the three loops.
- **Later, for a third of `euler` and a quarter of `edge`, under 9 workers compute,** and the event loops mostly poll. These are the ends of stages and the regrids, where one node is behind. The surveys of `euler` put the largest load up to 28% over the mean
  after a regrid. Without balancing it takes 106 ms instead of 96 to 98.
- **`light_kernel` loses 60 to 85 ms after each of its first two steps,** where a node ends 50 ms late and the first surveys are barriers.
- **All nodes of `heat` stop together** for about 20 ms every 3 steps, which the report counts as storage.

## What stands in the way

| obstacle | the measurement | tried |
|---|---|---|
| The kernel's copies and the tags of 3 replicas | Sending and writing take 20% of `light_kernel` and 24% of `euler`: 4.5 and 5.8 ns per stored byte, against 5.4 when 30 cores do nothing else. With only the last step committed they took 148 and 65 ms, so `euler` would just reach its goal of 68 if commits were free. | [Codecs, tags, `splice`](commit-costs.md#options); [priorities and more threads](link-threads.md#threads-of-their-own-for-halos-and-copies-in-the-idle-time), 4 to 7% |
| Memory bandwidth | A copy takes 6 times as long when all cores copy. Staging the patches is the largest single function of `edge` (10% of the cores), and takes 7% of `euler`. | [Three layouts](mesh-staging.md) |
| Stages that end together, on nodes of unequal load | 17 to 30% idle. Without commits, `euler` and `edge` still idle for 28 and 22%. Light patches are not lent: 0 or 1 task per run. | Shorter slices, halos on the event loop, batches of 256 KiB, less polling, no balancing |
| A flat profile | Beyond the kernels, the divergence, the copies, the hashes and the zero fill, no function of the workers has 2% in `euler` or `edge`. | |

Not tried: unpacking moved patches on the workers, opening the data links before the first large message, and lending light patches. The first two could save at most 3% of `euler`.
