# The stealing policy

All figures are lost core time in percent, simulated unless marked real, with every step committed, one seed each.
Runs are short, so they include a cold start. Differences under about 1 point on `steal_storm` are noise: an unrelated
parameter once moved it by 2.5 points. `benchmarks/stealing/compare_policies.py` produces such tables.

The simulator's `fast` network was recalibrated against real runs halfway through, which raised every figure by 1 to 3
points. Earlier figures are marked *uncalibrated*. The bound is the simulator's lower bound, mostly the CPU time of
storing 3 copies.

## The problem

A throwaway model had favoured brokered, predictive pull with correction rounds. But it matched all reports at the root,
which is linear in the cluster, and it had one stage per step, no storage and no large patches.

Matching now happens in one sweep up and down a tree. A group reports its sums and its 32 busiest nodes. A broker moves
only the net surplus between its children, as tickets that name a victim, and the levels below split those tickets.

## Comparison

24 nodes, 30 steps (`interior_backlog` 5), `fast` *uncalibrated* / `medium`:

| workload | bound | brokered | random | hierarchical | lifeline | barrier |
|---|---|---|---|---|---|---|
| campaign | 0.9 / 4.1 | 1.6 / 7.1 | 3.0 / 11.8 | 3.0 / 12.2 | 3.8 / 15.0 | 30.7 / 33.0 |
| drift | 3.3 / 13.9 | 5.4 / 21.5 | 8.8 / 32.5 | 9.3 / 33.4 | 11.6 / 38.5 | 74.9 / 76.0 |
| steal_storm | 1.8 / 7.2 | 5.6 / 19.4 | 13.3 / 33.8 | 12.7 / 34.4 | 16.5 / 39.4 | 89.4 / 89.5 |
| interior_backlog | 1.0 / 2.0 | 1.3 / 3.9 | 1.6 / 5.1 | 1.8 / 5.0 | 1.6 / 4.9 | 50.1 / 50.6 |
| uniform | 3.5 / 12.2 | 7.0 / 19.9 | 6.8 / 19.0 | 6.8 / 19.6 | 6.8 / 19.0 | 6.9 / 21.0 |

256 nodes, `fast` for 10 steps / `slow` for 8:

| workload | bound | brokered | random | hierarchical | lifeline | targeted |
|---|---|---|---|---|---|---|
| campaign | 1.4 / 9.3 | 3.5 / 23.5 | 6.9 / 37.5 | 7.3 | 9.1 | 79.3 |
| drift | 5.1 / 25.0 | 11.4 / 57.3 | 18.7 / 64.6 | 19.8 | 24.4 | 78.4 |
| steal_storm | 2.6 / 14.0 | 15.6 / 63.4 | 29.3 / 72.2 | 31.7 | 33.2 | 93.7 |

The probing policies move 2 to 13 times as many patches on the first three workloads, and end with 63 to 97% remote halos,
against 22 to 36%. They share the cost model, the task order and the patch selection with `brokered`, but do not defragment. They were not run
at 2,000 nodes.

2,000 nodes, `brokered`:

| workload | network | steps | lost | idle | bound | target | remote halos |
|---|---|---|---|---|---|---|---|
| campaign | `fast` *uncalibrated* | 12 | 2.3 | 0.7 | 0.9 | 2 | 27% |
| campaign | `fast` | 12 | 3.6 | 0.9 | 1.4 | 2 | 28% |
| campaign | `medium` | 12 | 9.7 | 2.8 | 4.2 | 8 | 27% |
| drift | `fast` | 16 | 11.3 | 2.6 | 5.1 | 5 | 26% |
| campaign | `fast` | 20 | 4.1 | 1.4 | 1.4 | 2 | 28% |
| steal_storm | `fast` | 20 | 19.3 | 9.5 | 2.6 | 8 | 38% |
| interior_backlog | `fast` | 2 | 2.6 | 0.7 | 1.1 | 3 | 26% |

Only `interior_backlog` meets its target. On `campaign` and `drift` most of the gap is runtime overhead, not idle time. The first four rows
predate the smaller fan-out and the fix of the blind first round, both described below.

Other workloads (`benchmarks/stealing/`), 24 nodes, `fast`:

| workload | brokered | random | what remains |
|---|---|---|---|
| unpredictable | 3.8 | 5.2 | |
| few_patches | 8.0 | 13.1 | 5.3 points idle: a patch is a sixth of a node's step |
| three_dimensions | 3.5 | 7.1 | |
| solver_rounds | 11.9 | 55.0 | 5.8 points idle: each round waits for the slowest node |

On the blob example (8 nodes, equal patches, hundreds of solver rounds per step) `brokered` loses 37.1 and `barrier`
35.2. Counting patches is exact there, and `barrier` moves 117 patches against about 500.

## Each rule alone

24 nodes, 41 steps, `fast`, as lost (remote halos):

| without | campaign | drift | steal_storm |
|---|---|---|---|
| nothing | 2.54 (27) | 8.56 (22) | 8.70 (30) |
| each patch's cheapest task first | 2.55 | 11.45 | 10.76 |
| longest patch first | 3.15 | 9.22 | 10.18 |
| inferring changes of nearby patches | 2.55 | 8.62 | 11.40 |
| choosing patches by halo cut | 2.60 (32) | 8.61 (28) | 10.08 (48) |
| defragmentation | 2.52 (57) | 8.55 (57) | 9.01 (50) |
| calibrating a patch's own change | 2.53 | 8.65 | 9.09 |

Defragmentation gains no time on `fast`, and it doubles the migrations. It stays because it keeps the halos flat:
27.5% remote after 100 steps of `campaign` and 27.2% after 1,000, against 60% after 100 without it. With the costs of
virtual machines it cut the halo packets per node and step from 81 to 58, and lost time from 15.2 to 14.7.

## What the traces showed

Printing the root's view of each round found every one of these. All figures are *uncalibrated* except the last three.

| finding | change | gain |
|---|---|---|
| With wide jitter, a low estimate and a high measurement gave ratios of 40, and the estimated step was twice the real one. Changes were also inferred across steps. | Learn the share of a predicted change that occurs; infer within one step. | unpredictable 8.0 to 3.2 |
| With solver rounds, a tolerance of 10% of the remaining work was lost in every round. | Balance whole steps tightly, once per stage. | solver_rounds 15.7 to 8.4 |
| Known expensive patches delayed the measurement of cheap ones, and only a cheap one can become expensive. | Measure cheap patches first. | steal_storm, 100 nodes, 8.6 to 7.4 |
| Each round uncovers only part of a jump. | The next round follows after 12% of the remaining time if the spread exceeds 40% of the mean. | the same, 8.1 to 7.4 |
| A victim with 17 ms tasks measures 6 patches per step. It gave the rest away late as cheap, and thieves began 17 ms tasks at the end of the step. | Thieves infer again. After two increases, unmeasured patches are charged a fifth of the increase. | steal_storm, 500 nodes, 13.7 to 11.8 for the first, 10.2 with both and uncalibrated factors |
| A patch kept its old place in the queue after its first task had shown a jump. Forwarded halos waited until the forwarder was idle. | Queue it again; forward at once. | not measured apart from noise |
| On virtual machines 1 migration in 150 stalls for 200 ms. | A late move must gain more than the measured stall. | campaign, `slow`: 600 nodes 24.0 to 20.3, but 150 nodes 19.2 to 20.1; drift, 256 nodes, 51.3 to 54.8 |
| A broker of 16 children spent 2.8% of a 140 ms step on messages. | Fan-out 8. | 1.7%; steal_storm, 256 nodes, 14.7 to 13.4 |
| A round that met the very start of a step saw equal estimates, and the next came after 80% of the step. | Repeat it after 15%. | steal_storm, 2,000 nodes, 24.4 to 19.3 |

A group's tolerance was half of a node's, and with fan-out 8 it added up over four levels. A fifth gave 3.55 against 3.81
on `campaign` at 600 nodes, and 21.5 against 23.3 at 300 nodes on `slow`; `steal_storm` at 256 nodes went from 14.6 to 15.0.
At 2,000 nodes `campaign` went from 4.1 to 3.7 (idle 1.1). The other tables predate this change.

Real processes showed one more. Selection was quadratic and looked up every patch's neighbours under the node lock, and
3 nodes of 8 workers lost 38 to 55% on `uniform`. With a heap, lookups only along the border, and idle nodes reporting
zero load only after a failure, they lost 19%, against 18% under `none`; other overheads fell in the same hour.

Real, 24 pinned nodes on one 32-core host, median of 3 short runs, as lost (idle). Other parts of the runtime got faster
between the two columns too.

| workload | first version | after the heap |
|---|---|---|
| campaign | 4.6 (1.0) | 3.2 (0.5) |
| drift | 12.8 (3.4) | 8.2 (1.2) |
| steal_storm | 16.2 (5.8) | 10.1 (2.7) |
| uniform | 16.8 (4.0) | 11.8 (1.7) |

## Tried and removed

| idea | result |
|---|---|
| Prefer a victim's halo partners as its thieves (commit "Pace rounds by the spread of finish times") | drift 6.04 with it and 5.79 without; the same number of migrations |
| Patches with remote neighbours first | drift 6.28 with it and 6.07 without. The engine already runs the tasks first that precede a remote send. |
| Treat a task that runs 3 times its estimate as a jump | Preemption by storage looked like a jump, and made one node report 15 s of work in a 0.19 s step. |
| Add the runtime's overhead per patch to each estimate (removed in "Drop the per-patch overhead estimate") | Measured per node, it reached 2 ms on nodes with few patches. As a cluster mean it gained nothing on `fast`, and drift on `slow` lost 50 against 42. |
| Space the flushes of an idle node | Half as many flushes but the same number of packets: a node has about 20 halo peers, and each flush reaches other ones. |
| Relative tolerance from 0.02 to 0.25; a larger minimum ticket; defragmenting every third step | Within noise or worse. |

## The three failures of scale

**Steal storm.** `steal_storm`, 2,000 nodes, `fast`. Under `targeted` the worst node spends 41% of its time on requests,
and 95% is lost. Under `brokered` the worst node or broker spends 1.8%. Both count a message at the measured link
estimate, which is 40% of what the simulator charges. A victim gets at most one pull per ticket, and a unit test shows
the same bound with 100 and 2,000 idle nodes.

**Bouncing patch.**

| workload | policy | lost | migrations | moved |
|---|---|---|---|---|
| heavy_patch, 12 nodes, 40 steps | `brokered-no-pricing` | 87.2 | 15,252 | 90 GB |
| | `none` | 49.3 | 0 | 0 |
| | `brokered` | 22.6 (bound 15.8) | 5,865 | 0.35 GB, 60 kB each |
| all_large, 8 nodes, 150 steps, *uncalibrated* | `brokered-no-pricing` | 90.1 | 12,227 | 206 GB |
| | `none` | 48.4 | 0 | 0 |
| | `brokered` | 22.4 | 8, none unprofitable | 0.13 GB |
| | `brokered`, link of 100 MB/s | 49.6 | 6, none unprofitable | 0.10 GB |

`unprofitable_migrations` is not zero for small patches: up to 12% of them move again before they have run.

**Starved boundary.** 24 nodes, 4 steps. The unprotected case was a local edit that queued the tasks of a stage in
arrival order.

| interior tasks per patch | halo task wait p99, unprotected | protected |
|---|---|---|
| 10 | 197 ms | 7.7 ms |
| 50 | 918 ms | 7.7 ms |
| 200 | 3,408 ms | 7.2 ms |

Lost time hardly differs (2.13 against 2.07), since a stage of 640 ms hides a late halo. 20 ms of added link delay costs
2.4% of the throughput. On `three_dimensions` the wait is 180 ms: most patches are on the border, so the urgent tasks
wait for each other.

## Later work

[stealing-end-of-step.md](stealing-end-of-step.md) and [stealing-fragmentation.md](stealing-fragmentation.md) continue
this entry. They replace its rule for stalls, its fixed brokers and its defragmentation.
[stealing-rounds.md](stealing-rounds.md) replaces its pacing in a jump and its charge for unmeasured patches.
