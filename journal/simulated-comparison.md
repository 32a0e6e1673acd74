# The policies and the failures of scale, simulated

All figures are simulated, from one seed, with every step committed. [The record of 0.1](release-0.1-figures.md#simulated)
has the targets.

## The comparison

Lost time in percent, as `fast` / `medium`, from `nudge simulate --keep-last 2` as in
`benchmarks/stealing/compare_policies.py`. Runs have 20 steps at 24 nodes, 6 steps above, and 2 steps of
`interior_backlog`. So the large runs are mostly a cold start, and lose more than a campaign would.

| workload | nodes | bound | brokered | random | hierarchical | lifeline | barrier |
|---|---|---|---|---|---|---|---|
| campaign | 24 | 1.4 / 4.1 | 2.6 / 7.1 | 4.6 / 13.0 | 4.9 / 13.1 | 4.5 / 13.7 | 31.3 / 33.3 |
| campaign | 256 | 1.5 / 4.5 | 3.8 / 11.1 | 8.0 / 23.5 | 8.2 / 22.6 | 7.5 / 22.6 | 41.5 / 44.4 |
| campaign | 2,000 | 1.5 / 4.5 | 5.1 / 13.7 | 10.6 / 28.9 | 10.2 / 28.9 | 9.5 / 27.0 | 45.3 / 48.0 * |
| drift | 24 | 4.9 / 13.8 | 8.7 / 22.3 | 13.8 / 34.6 | 14.2 / 34.8 | 13.6 / 33.9 | 76.9 / 77.7 |
| drift | 256 | 5.1 / 14.2 | 11.8 / 31.4 | 20.7 / 47.9 | 21.0 / 47.6 | 20.0 / 46.7 | 78.2 / 79.1 |
| drift | 2,000 | 5.1 / 14.1 | 13.4 / 35.7 | 26.1 / 54.3 | 24.9 / 52.7 | 26.6 / 57.9 | 82.2 / 83.0 * |
| steal_storm | 24 | 2.6 / 7.2 | 9.4 / 21.9 | 18.0 / 37.4 | 19.1 / 37.1 | 16.7 / 36.4 | 88.2 / 88.3 |
| steal_storm | 256 | 2.6 / 7.2 | 15.7 / 36.9 | 32.4 / 54.7 | 33.1 / 55.0 | 33.4 / 56.2 | 94.9 / 94.9 |
| steal_storm | 2,000 | 2.6 / 7.2 | 18.8 / 47.3 | 43.1 / 66.3 | 43.4 / 62.7 | 49.3 / 67.0 | 94.9 / 95.0 * |
| interior_backlog | 24 | 1.1 / 2.0 | 2.0 / 5.1 | 2.9 / 6.7 | 2.6 / 6.8 | 2.4 / 6.3 | 52.0 / 52.6 |
| interior_backlog | 256 | 1.1 / 2.1 | 2.4 / 5.7 | 4.8 / 9.2 | 4.8 / 9.8 | 5.1 / 10.3 | 61.0 / 61.5 |
| interior_backlog | 2,000 | 1.1 / 2.1 | 2.4 / 6.6 | 5.8 / 11.8 * | 5.8 / 12.9 * | 5.4 / 11.6 | 61.0 / 61.7 * |
| uniform | 24 | 4.8 / 12.2 | 9.3 / 20.1 | 9.5 / 21.9 | 9.5 / 21.3 | 9.5 / 21.6 | 10.7 / 23.0 |
| uniform | 256 | 4.8 / 12.2 | 13.9 / 26.8 | 13.0 / 31.4 | 12.6 / 30.7 | 12.7 / 31.6 | 14.2 / 31.8 |
| uniform | 2,000 | 4.8 / 12.2 | 12.5 / 31.2 | 14.8 / 39.7 | 14.3 / 39.8 | 14.4 / 40.0 | 15.7 / 40.6 * |
| heavy_patch | 24 | 24.9 / 51.1 | 33.3 / 64.0 | 36.0 / 66.7 | 36.6 / 66.7 | 35.7 / 66.4 | 55.9 / 71.8 |
| heavy_patch | 256 | 50.3 / 76.1 | 65.4 / 88.8 | 67.4 / 89.3 | 67.5 / 89.3 | 67.4 / 89.2 | 76.3 / 90.3 |
| heavy_patch | 2,000 | 50.4 / 76.2 | 70.5 / 90.6 | 71.9 / 91.1 | 71.5 / 91.0 | 71.6 / 91.1 | 79.5 / 91.8 |

`brokered` ran at 2f2a09b, and the others at acd4b8f. Cells with * are older, from db3ffb0 or ad2bf3b. Between the two
main commits, storage learned to send its copies while a node waits, which gained `brokered` 0.6 points on `medium` in a
prototype and would help the others too.

- `brokered` is best wherever the load is uneven: on the first four workloads at 2,000 nodes on `fast`, it loses about half
  as much as the best probing policy. Those three are close to each other, and end with 68 to 96% remote halos on the
  first three workloads, against 21 to 33%.
- On `uniform`, where nothing needs to move, all lose about the same on `fast`. At 256 nodes `brokered` is 1.3 points
  behind the best.
- `heavy_patch` is dominated by its first commit, which takes 2.4 s on `fast`, against 0.2 s for a later step. All four
  stealing policies price their moves, so they differ little.

### Lifelines

The first lifeline policy gave half of its work to each waiting thief. Up to log N wait on a node when a step begins, so the
node emptied itself, and the thieves passed the work on in the same way. A victim keeps a snapshot of each moved patch until
the commit, which is why four cells at 2,000 nodes took over 46 GB and were missing. On 128 nodes, for 6 steps:

| rule | `drift`: lost, moves, GB | `steal_storm`: lost, moves, GB |
|---|---|---|
| Half to each thief | 23.4, 117,000, 2.8 | 32.1, 141,000, 1.3 |
| Lifelines expire with the step | 20.3, 53,000, 1.7 | 29.7, 84,000, 0.9 |
| **Equal shares for the victim and its thieves** | 18.9, 68,000, 2.0 | 28.1, 117,000, 1.1 |
| Both | 20.1, 58,000, 1.8 | 27.5, 75,000, 0.8 |

Equal shares were chosen as the smaller change. The largest cell now takes 39 GB.

### Payloads of 64 MiB on 2,000 nodes

`heavy_patch.toml` has 256 MiB of payload per node, and twice that while step 1 is stored: 1 TB in all.

| option | verdict |
|---|---|
| Smaller payloads, with costs per byte scaled up | Not built: halos, metadata and the fixed chunk size would be overcharged. |
| Payloads of zeros on shared pages | Not built: a segment stores equal chunks once, so the first commit would cost nothing. |
| Shared pages with undefined contents, and a distinct hash for each chunk | Chosen, as `nudge_aliased_payloads`. |

No time depends on a payload's contents. On 8 nodes for 20 steps, the lost time, migrations and stored bytes equal those of
`nudge`, under `brokered` and `random`, and a test compares whole reports. A cell at 2,000 nodes takes 10 to 15 minutes of CPU time.

## Steal storm

`measure_scale.py storm`: the first 2 steps of `steal_storm.toml` on `fast`. 97.5% of the nodes are idle at the start.

| nodes | `targeted`: worst node's steal CPU, messages received per step | `brokered` at de7f5de | at 2f2a09b |
|---|---|---|---|
| 256 | 32%, 7,785 | 2.0%, 80 | 1.6%, 45 |
| 2,000 | 49%, 20,111 | 2.5%, 103 | 1.7%, 45 |

[stealing-rounds.md](stealing-rounds.md) has the changes between the two.

## Peers

The report's `peer_count_max` rose from 153 in 50 steps to 174 in 400, which looked like growth. It is a maximum over the
whole run, of the links used in the last 30 s. So the report now samples each commit. `campaign.toml` on 256 nodes, at d595fa5:

| steps | 1 to 50 | 51 to 100 | 101 to 200 | 301 to 400 | 501 to 600 | 701 to 800 | 901 to 1,000 |
|---|---|---|---|---|---|---|---|
| mean peers | 82 | 102 | 104 | 105 | 102 | 103 | 105 |
| most peers | 150 | 176 | 177 | 169 | 166 | 171 | 167 |
| remote halos, % | 23.8 | 23.4 | 23.5 | 23.3 | 22.8 | 23.3 | 23.4 |

It is a plateau. The first 50 steps fill the 30 s window, and nothing needed a fix. On 2,000 nodes, steps 37 to 40 have a mean of 119
that still rises, and a maximum of 195 that rose by 5 in the last 8 steps. The level of that plateau was not measured.

## The worst node's memory

`nudge_heap_accounting` counts each allocation for the node that makes it. Its first result, 30 MB for the worst of 10,000
nodes with tiny patches, was half wrong: stack traces showed the simulator's own event queue, which counted for whichever node
made it grow. Without that, `measure_scale.py memory` gives, for 8 patches of 16 cells per node:

| nodes | 256 | 2,000 | 10,000 |
|---|---|---|---|
| mean peak, MB | 0.32 | 0.33 | 0.36 |
| worst peak, MB | 0.5 | 2.4 | 14.9 |

So one term is linear, at 1.5 kB per member. In a trace of 5,000 nodes most of it was the coordinator's batches of join requests,
of 500 bytes each, while the cluster formed. The member table is linear too, and every real node holds one: about 200 bytes per
member, from the sizes of its fields. Both were left. Any node must be able to address any other, and both together are
about as much as the coordinator's own patches at 10,000 nodes.

## The critical path in the bound

It was left out again, because it would change no bound of a public workload. A step's longest chain is one patch's tasks:

| workload | campaign | drift | steal_storm | interior_backlog | uniform | heavy_patch |
|---|---|---|---|---|---|---|
| the longest patch, at most, ms | 40 | 40 | 40 | 220 | 0.4 | 18 |
| a node's share of a step, about, ms | 900 | 250 | 140 | 2,900 | 100 | 180 |

## Starved boundary

`--no-task-priorities` is the unprotected case. The figures in the manual are of the workload's 10 steps. At de7f5de a run of 4 steps
missed both limits: the p99 wait was 11.3 ms, and 20 ms of link delay cost 3.5%. With 2 steps the wait reached 13.3 ms;
at 2f2a09b it is 7.7 ms in 2 steps on 2,000 nodes.
The likely causes are fixed costs: at the start all boundary tasks become ready at once, and the census and the last
commit take many round trips.

On `three_dimensions.toml` the p99 wait is 180 ms. That is not a backlog of interior tasks: with 20 times as many it
stays at 180 ms. It halves with the task costs, and falls to 1.7 ms with one stage instead of two. With two stages, the
first stage's boundary tasks of all border patches precede a remote send, and the step's reduction makes them ready at the
same moment, so they wait for each other on one core. No order shortens that, and it costs nothing: workers wait for
halos for under 0.01% of the run.

## Node counts

`src/simulator/scale_test.cpp` covers 7 to 257 nodes. Beyond that, `campaign.toml` with 8 patches of 4 cells a side per
node and one field passed `--check` for 4 steps, at d39b5a9:

| nodes | 511 | 512 | 513 | 2,003 | 4,096 | 4,097 |
|---|---|---|---|---|---|---|
| lost, % | 20.7 | 23.6 | 21.9 | 26.2 | 29.4 | 30.1 |
| most peers | 62 | 67 | 58 | 78 | 78 | 80 |

No boundary shows a jump. The steps take only 0.1 s, which explains the level.
