# What limits large clusters of many-worker nodes

**Problem.** `strong_scaled.toml` spent 15% in tasks on 128 simulated nodes of 32 workers, and the variant of `campaign.toml` took 55 ms a step on 2,000. The simulator charged all bytes to one event loop, so the
first figure said nothing, and the second had never been traced. Figures are simulated with one seed, unless they say otherwise. `benchmarks/large_clusters.py` repeats the cases.

## The model

Each link thread and disk queue now is a serial thread, which preempts a worker when no core is idle. A data link is a connection of its own. The profile `diskless` has 50 Gbit/s and a disk in RAM. Its 0.7 ns
per link byte and 0.6 ns per disk byte are those of the [link threads](link-threads.md) and [disk queues](disk-queues.md), and nothing was fitted to a step time. A node of one worker is modelled as before.

`benchmarks/simulator_accuracy.py --steps 12` compared it with real runs over TCP, at 19b76c5. The costs are fitted to 3 x 8 by CPU time alone. The machine ran nothing else, but its virtual cores waited for the
host for 29 to 81 s in each round of 120 s, most in the second. Real ms per step in the three rounds, and the error in the round with the fastest real run:

| | 3 x 8 | 6 x 4 | 12 x 1 | 24 x 1 |
|---|---|---|---|---|
| heat | 40, 74, 40: -26% | 32, 67, 33: -9% | 53, 97, 79: +9% | 32, 71, 33: -1% |
| Euler | 121, 168, 133: -9% | 131, 177, 128: -11% | 230, 241, 228: -1% | 174, 161, 146: +2% |
| `blob` | 113, 59, 84: -22% | 122, 71, 129: -26% | 114, 109, 109: -8% | 99, 79, 94: -15% |
| `edge` | 138, 149, 140: -14% | 162, 141, 187: -3% | 308, 252, 266: +19% | 204, 411, 206: -15% |
| `strong_scaled` | 40, 43, 45: -4% | 56, 58, 45: -4% | 91, 89, 83: +3% | 54, 105, 55: -13% |

So 12 of the 16 mesh cases are within 15% of their fastest real run, and single runs are up to 56% slower than predicted. Where the error is large, the CPU times agree and the real run idles more. The model has no cost for
waking a thread or for first touching a page, and a kernel's mean hides its slowest patch. Which of these matters was not separated.

## `strong_scaled.toml`

With 120 us of overhead per task, on 12 nodes of 32 workers and 14 steps:

| change | ms per step | waits for halos |
|---|---|---|
| the new model | 43.1 | 11% |
| **halos of 64 KiB or more take a data link** | 38.8 | 4% |
| those of 16 KiB or more | 38.4 | 5% |

A node exchanges 13 MB of halos each way per step, which had kept its event loop busy for 55% of the time, in bursts. Halos get one connection per peer, apart from the megabytes of the copies. A local peer gets none, because
its arenas would count in the memory bound. A dead path shows only on the main link, so a halo that stays unacknowledged for 0.1 s probes that link.

The surveys took a step of 35 ms of CPU time for one of 90 ms, as they add the time of all bytes at one thread's rate. Nodes with expensive tasks then got too many patches. On 10 nodes and 23 steps:

| price of bytes in a survey | estimated load, ms | ms per step |
|---|---|---|
| **stored bytes at the link threads' rate** | 52 | 41.5 |
| stored bytes at their CPU time alone | 47 | 41.2 |
| halos too | 34 | 40.1 |

The last is exact, but would make a lattice look cheap where it saturates the links. It was not kept for 3%.

After the first regrid, a step on 32 nodes takes 44 ms, with 26 ms in tasks. In the runs of 10 to 27 nodes, a mean worker loses 8 ms to other CPU time: 3.5 to the overhead of the mesh library, 2 to the copies of records on
links, and the rest to the disk, hashes and halos. **So no schedule can exceed 77% in tasks** at these costs per byte. In a trace of 27 nodes, the busiest node computes for 35 ms and the median one for 31, the last task ends 5 ms after
that, and a preempted task takes up to 10 ms. Between the first two regrids every survey is a barrier, which costs another 2 to 5 ms. On 64 nodes those steps take 58 ms, and the next six 44.

1,024 such nodes hold 19 GB of patches, and would need about 140 GB. Runs of 256 and 1,024 nodes did not finish within 290 s on 30 threads, which were busy for a third of the time.

## The campaign variant

A trace showed that the steps ended with [borrowed tasks that ran one at a time](long-chains.md#the-real-cause-loans). So 40 ms was never the workload's critical path, which is one task of 20 ms. Steps 9 to 12:

| | 64 nodes | 600 | 2,000 (steps 9 to 16) |
|---|---|---|---|
| before | 45 to 47 | | 55 (steps 5 to 8) |
| a patch lends no more than its owner's busy time per worker | 42 to 44 | 46 to 47 | |
| **a thief runs each task on a copy of its own** | 43.8 (steps 9 to 16) | | 47.3 |

The limit failed on large clusters, whose hottest owner has 60 ms of work per worker. On 128 nodes, starting tasks above half of a worker's share before the probes gave 42.5 against 43.3, and was not kept.

What remains is packing. A mean worker has 34 ms of tasks, and the median node ends at 38 ms. The last node has more tasks of 15 to 20 ms than workers, so it runs two rounds of them after 3 to 5 ms of probes. That grows
with the number of nodes up to about 45 ms, and the reduction adds 0.2 to 0.5 ms on up to 600 nodes. A plan of loans that counts long tasks, not only seconds, is the next thing to try.

## `blob` and `edge`

With 8 unrefined patches per node, and kernel times from a real run of each input. Milliseconds per step:

| | 64 nodes | 2,000 | ratio | steps 9 to 16: 64 | 2,000 | ratio |
|---|---|---|---|---|---|---|
| `blob`, 16 steps | 25.3 | 62.0 | 2.5 | 20.1 | 38.7 | 1.9 |
| `edge`, 16 steps | 18.8 | 46.3 | 2.5 | 16.2 | 40.2 | 2.5 |

The cause is in the solvers' gathering patches. On a loaded machine, the coarse solve of `blob` took 1 ms for 529 patches and 14 ms for 16,384, and runs up to 5 times a step. The ends of the conduction lines of `edge` take
0.4 ms and 1.7 ms, and on 256 nodes the busiest node has 21 ms of work against a median of 11.

**The balancer made it worse.** It moved 29,000 patches of `blob` in 6 steps, of 16,384. New ranges were credited with evening out the nodes' messages, but those of a gathering patch move with it. Without that credit no patch
moves. That gains only 2% on `blob`, and 5% on 64 and 256 nodes of `edge`. There `--policy none` is still 13 to 20% faster over the first 6 steps, because each failed search for moves blocks the root. A survey knows only
the neighbors of a patch's first stage, so it overestimates the messages of such programs.

## `drift` and `uniform`

On 3 nodes of 10 workers with `diskless` and no fitted overhead, their workers idle for 2.5% and 0.7% of the time, and no tile moves. The other 7 to 8% outside tasks are CPU time. So a better balance could gain that little,
and nothing was changed.

## Surveys

The loads of a survey were a map by node id, and so were the planner's tables. They are now arrays by rank. Tiles are sorted as runs, which with hash tables took the two searches for moves from 360 to 180 ms for 10,000 nodes of 32
tiles. The root's real CPU time, on a loaded machine and with cold caches:

| | before | now |
|---|---|---|
| 2,000 nodes, no tiles | 4 ms, by the former price | 0.9 to 2.4 ms |
| 2,000 nodes, 16,000 tiles | 20 ms, by the former price | 17 to 53 ms |
| 27 nodes, 4,600 tiles | 4.6 ms, by the former price | 0.7 to 2.4 ms |

The simulator now charges a survey without tiles 0.6 us per node, which is 6 ms at 10,000 nodes. One with tiles keeps its price, and still grows with the cluster: that is a known issue. A background job was not built. It would
wait for a running task, and a survey with tiles is usually a barrier.

The cases above ran with a trial price of 6.6 us per node and 0.4 us per tile, which two measurements did not determine. It exposed that `test_busiest_node_grows_far_slower_than_node_count` passes only because its larger cluster
declines to list tiles. At the trial price it listed them, and the longest callback grew 3.5-fold.

## The largest simulations

Single runs of `large_clusters.py` at 3b5c6a5b:

| case | nodes of 32 workers | steps | ms per step, with the start | in the second half | in tasks there | longest callback, ms | the simulator needed |
|---|---|---|---|---|---|---|---|
| `campaign` | 10,000 | 12 | 64.8 | 49.7 | 64% | 20 | 45 CPU minutes and 48 GiB |
| `strong_scaled` | 32 | 24 | 43.0 | 45.6 | 52% | 6.0 | |
| `strong_scaled` | 256 | 24 | 52.0 | 54.0 | 48% | 9.4 | 31 CPU minutes for both sizes |

On 10,000 nodes the last 8 steps were committed in two groups of 4, about 0.2 s apart. So the second half is one such group.

The costs of `strong_scaled` were fitted to a real run at a load of over 100, which is probably why 32 nodes reach 52% here and 59% above. The two rows share their costs, so
8 times as many nodes make a step 18% longer. At 140 MB per simulated node, 1,024 nodes need more than the machine's 125 GiB.

## Planted faults

| fault | test | result |
|---|---|---|
| one group for all loans | `test_busiest_node_grows_far_slower_than_node_count` | fails: the reductions' bytes grow 3.8-fold |
| health samples are not filtered | the same | fails: the longest callback grows 2.5-fold |
| mirrors always, or never | `MirrorTest.AreUsedOnlyOnASlowNetwork` | fails for each |
| a thief has one copy of a patch | `LoanTest.ThiefRunsTheTasksOfOnePatchOnSeveralWorkers` | fails |
| an overdue halo starts no probe | `HaloLinkTest.DeadPathIsBypassedBeforeTheLinkTimesOut` | fails |
| partial results survive a change of members | `MirrorTest.ResultsSurviveTheLossOfHeadsAndMirrors` | **passes**. Whether that fault can change a result was not established. |
| the lookup sends all ids to the root | `test_storage_traffic_of_busiest_node_does_not_grow_with_node_count` | **passes**, with identical traffic, so its workload forwards no id |

## Targets

| target | measured | cause of the gap | tried |
|---|---|---|---|
| the busiest node from 256 to 10,000 nodes: at most 2x | [0.8x in bytes, 2.0x in CPU time](growing-callbacks.md), before surveys became cheaper | | |
| campaign variant on 10,000 nodes: 43 ms | 43.8 ms on 64, 47.3 on 2,000, and [49.7 on 10,000](#the-largest-simulations). | Two rounds of 20 ms tasks after the probes, on the last node. | Parallel borrowed tasks, a limit per patch, long tasks first. |
| `strong_scaled` on 1,024 nodes: 80% in tasks | 59% on 32 nodes in steps 13 to 24, and on 64 in steps 17 to 22. With costs from a loaded machine, [52% on 32 and 48% on 256](#the-largest-simulations). 1,024 do not fit in memory. | CPU time outside tasks limits it to 77%. The rest is imbalance and the ends of steps. | Halos on link threads, three prices of bytes. |
| `blob` and `edge`, 2,000 over 64 nodes: 2x | 2.5x each. 1.9x and 2.5x after the first 8 steps. | The serial kernels of the gathering patches. | No moves for messages, cheaper surveys. |
| `solver.toml` on 500 machines: 1.3x | [1.06x on 499 machines](reduction-latency.md#the-answer), within the noise. 1.16x simulated. | Workers wait 60% of the time for the slowest machine of each round. | Radix 4, mirrors, recursive doubling. |
| the simulator: within 15% | 12 of 16 cases, against the fastest of 3 noisy runs. The worst is -26%. | Idle time of real runs. | Link and disk threads, a fitted slowdown of tasks. |
