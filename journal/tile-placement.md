# Placing and moving tiles

## Problem

On separate machines, release 0.1 ran a refined Euler code 3.2x slower with stealing than with a barrier, because moves
scattered the halos. A constant load never settled, and compact placement left each flare to a few nodes.

All figures are milliseconds per step on 27 one-core virtual machines, cold start included. They are single runs unless a range
is given. The machines vary by 10% or more, and the engine changed between the sections, so compare only within a row.
Euler is `nudge_euler`, refined, with 40 steps and one commit unless stated.

## Lattice against compact

Commit f0ad650 has both as the policies `lattice` and `compact`, with the same cost function, moves and loans.

| | lattice | compact, cut again |
|---|---|---|
| `steal_storm` | **264** | 337 |
| `drift` | **499** | 557 |
| `burst` | **1,400** | 1,574 |
| `turbulence_3d` | **1,384** | 1,492 |
| `campaign` | 1,346 | 1,363 |
| `uniform` | 237 | **211** |
| Euler | 423 | **331** |
| `light_kernel` | 786 | **475** |

Neither wins, so compact is the largest tile size of one policy, and surveys estimate all sizes.

## The first layout

A change of layout moves every patch over new links, so a run should start with the right one. The first version guessed: a lattice in 2D,
compact in 3D. That was wrong for `uniform` (217 against 196), for `turbulence_3d`, and for `edge`, which lost 3 to 4 s.

Starting compact and changing after step 1 was not built: on 200 nodes each would open about 100 links, for an estimated tenth of a run of `steal_storm`.
Instead each node times the first stage of a few initial patches during the first census. Made-up reductions could crash a kernel, so
a program that awaits one first gives no sample, and starts compact. Those are the light real kernels anyway.

What went wrong on the way:

- Counting sent bytes doubled the halos, because a stage also sends those of the next. Counting received ones gave zero for a stage that only
  estimates dt, and a free lattice for Euler. Such a stage is now no sample.
- The trial first chose the block side too. It rarely sees a flare on 2.5% of the area, so `steal_storm` got blocks of 2, and took 345 against about 250.
- With the shorter of two runs and 15 ms of elapsed time, a machine timed 2.5 patches, and `uniform` varied by 13 to 14% against 17% for the cold patches of
  `steal_storm`: one run in two chose wrongly. Repeating until two times agree, and counting task time, gave 5 to 11% against 16 to 19%, and 6 right choices in 6.
- On 200 machines `uniform` still got a lattice, probably from a few stalled samples among the squares. The trial now uses the mean absolute deviation, which was checked only in the simulator.
- On one host, a loan's copies and the retention of remote bytes outweigh the link. Without them in the estimate, heat and Euler started as lattices, and lost up to 25%.

The trial delays the first task by up to 40 ms, or 80 on a small cluster.

## What Euler needed

| change | before | after | `barrier` |
|---|---|---|---|
| Surveys at regrids, a tolerance that follows the noise, single moves beside new ranges | 751 | 410 | 585, then 470 |
| A patch without two records counts its size as stored, and one survey cannot change the layout; every step committed | 1,397 | 642 | 951, then 626 |
| Ranges go to the nodes that hold most of them | 366 (12,932 moves) | 331 (5,738) | 417 (13,045) |

The changes within a row were not timed apart.

- Periodic surveys with a growing interval missed the initial refinement, so two steps ran with one node at 8 times the mean.
  That transient also made the lattice look better, and the run changed to it. Now a compact map is charged only with
  the imbalance that its last survey did not predict.
- With a fixed tolerance of 3%, tiles moved in every step: a node's load varies by about 5% between surveys here.
- Spreading a node's message costs over its patches made the patches of a nearly empty node look expensive. They are now a
  fixed part of the node.
- With ranges in rank order, a front that refines shifts every range behind it by about one node. Matching ranges to
  nodes lets the few nodes at the back jump to the front instead. `barrier` keeps the rank order, as the baseline.

## What gained little

Once loans existed, moves under a lattice cost more than they saved: `short_steps` took 163 to 173 against 155 without a planner. The
estimate had averaged the cost of a loan over all tasks, but a busy node lends only its best ones. With that share it takes 156,
and moves nothing.

A lattice makes every boundary task precede a remote send, so these wait for each other: 13 ms on `interior_backlog`, simulated,
for 10, 50 and 200 interior tasks alike. That is not starvation, so `halo_task_wait_ms_p99` now counts only the time behind
interior tasks. Without priorities it is still above 100 ms.

## Where the time went

At 6ca6172 Euler took 351. A log of every batch, decision and step end on each machine gave:

| part | per step | remedy |
|---|---|---|
| Tasks and the mesh library | 62 | |
| 4 MB of halos and 42 batches, at the machines' prices | about 120 | [Compression](route-compression.md): 290 to 244. |
| Waiting for the slowest machine in ordinary steps | about 30 | Measured overhead per node, below. |
| Moves after regrids, 300 every fourth step | 75 | Compression. |
| Retention and its spills, by removing them (309) | 42, within the other rows | See [bounded-memory.md](bounded-memory.md). |
| The first 4 steps beyond their share, and the commit | about 60 | A barrier after every setup step. Without one, a node ran 8 times its share in most runs. |

**Machines differ more in their network than in their tasks.** On `light_kernel` the estimated loads were within 10% of the mean, but one core was busy for 461 of
490 ms, and the median one for 325. Its bytes cost 9 ns against 3 on the best. One factor for all nodes had gained nothing (435 against 442). With each node's own excess, all cores are busy for 280
to 330 ms, and a step takes 417 and 427 against 454 earlier. In the same batch it took 727 and 1,103 without, with a recovery in each run. Euler took 306 and 295 against 331 and 394.

**Moves were too cheap, and chased noise.** A move holds up its step for 17 ns per byte that a node sends or receives, three times the estimate for one end.
A new cut passes every node's error on along the curve, so it moves about a third of the patches even for noise. `edge` cut three times in its first four
steps, and took 752 against 593 under `barrier`; `uniform` moved 116,000 patches on 200 machines. Now the price has both ends, retention and new links, and a gain counts
only above the noise. One unforeseen regrid and the cut after it had also sufficed to turn `edge` into a lattice, so a layout needs three surveys.

Tried without gain:

| | Euler | `light_kernel` |
|---|---|---|
| As chosen at that time | 306, 295 | 417, 427 |
| Single moves only: 2,900 moves instead of 8,000, but 37% of the halos remote | 311, 316 | |
| The cut with the lowest price for the busiest node, not in total (kept, as it is less code) | 307, 292 | |
| Half the tolerance | | 418, 416 |
| That, and new cuts only | | 425, 413 |

The step after a regrid waits for the node that has refined most, or that takes a whole new range. Fewer moves in total therefore change little.

## How long batches wait

Within a stage, a busy node held its halos for 50 times their cost. At 400, `solver` sent a quarter of the batches, and lost 7.3% instead of 10.1 (simulated, 24
nodes, `fast`). With 200, two of five fresh random workloads were slow on the machines: 864 against 658 for release 0.1, and 465 against 405. They have no reductions, so
a held halo is all that the peer waits for. The simulator gave 868 and 469 at 200, and 709 and 426 at 50. Flushing after a quarter of the late tasks gave 808 and 465. So the
long delay now applies only while a reduction is open.

## Surveys at scale

A report had the load of every node under each of four layouts, so the root merged about 4 N numbers from each child. Now 128 evenly spaced nodes stand for all, and a node sends 36 bytes of its
own. Under a lattice only nodes with a surplus list tiles, for a few times that surplus. The first version listed the largest that fit, which no destination accepted. Idle surveys
take 0.25% of the root instead of 0.5%. A new cut still needs 32 tiles from every node, but then moves about as many.

Simulated on `fast`, survey messages take the busiest node 0.40% on `steal_storm` and 0.53% on `short_steps` with 600 nodes, and 0.68% on `short_steps` with
small patches on 2,000. Those runs had 20 to 40 steps, so most of it is the frequent first surveys.

## Targets missed

[Another entry](figures-before-0.2.md#separate-machines) has the figures.

**The stiff source is 1.23x `barrier`, not 2x.** Without the source, the default took 222 in one run. With the source's 53 ms of tasks spread perfectly and at no cost, that
makes 275, or 1.7x. The other 100 ms are the flare, which moves by a finest patch every 2 steps, so the busiest node has twice the mean CPU time. A hot patch costs an estimated 3 ms more per step, and moving
or lending it costs these machines as much. Half the tolerance gave 347 and 365 against 370 and 367.

**`light_kernel` takes 419 on 27 machines, against 356 on 200.** Once balanced, the mean core is busy for 307 ms: 166 in tasks, and the rest on 4.6 MB of incompressible halos, 22 batches and retention.
Removing retention gave 426 against 454. The other 80 to 110 ms are the wait for whichever machine is slow in that stage, and the moves. Compact boxes instead of id ranges
would save an estimated 25 ms, and were not built. One run on 198 machines took 551, while one link may have been capped.

**Some random workloads are slower.** Of 24 fresh ones, simulated on `slow` at c59d99b, the mean is 1.34x `barrier` and 1.67x `none` (worst 1.02), but three give 0.81, 0.91 and 0.96x `barrier`
(seeds 789395489, 789395500, 789395494). All three refine deeply, with costs for which equal counts are right at once. Tried on them, and not kept for lack of a run of the suite:

| | 789395489 | 789395500 | 789395494 |
|---|---|---|---|
| `barrier` | 110 | 410 | 366 |
| default | 135 | 450 | 382 |
| Unsurveyed regrids do not count as noise, and a large surplus is less lendable | 131 | 450 | 392 |
| That, a barrier at every regrid, and half the tolerance | 132 | 456 | 351 |

On the 27 machines, single runs of five fresh ones gave 1.10, 0.98, 0.92, 0.98 and 1.04x release 0.1, and 3 steps of `interior_backlog` 0.94x. `heavy_patch` stopped at step 4 at c59d99b,
because healthy nodes were evicted as slow during its first commit.

## Not built

Moves to a replica holder. A move sends live state, and the holder's copy is on its disk and at least a step old. Only
recovery prefers the holders.
