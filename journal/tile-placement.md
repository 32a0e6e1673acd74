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

Nothing is measured before step 1, and a change of layout moves every patch over new links. The start follows the table: a
lattice in 2D, compact in 3D. It is wrong for `uniform`, which changes within 50 steps, and for `turbulence_3d`, which has not
changed after 10. A trial run of one patch cannot replace this guess, since its tasks await reductions of all patches.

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

Scaling the estimated overhead to the measured one found a factor of 2 on `light_kernel`, but gave 435 against 442, which is
noise. It stays because the price of a move scales with it.

Once loans existed, moves under a lattice cost more than they saved: `short_steps` took 163 to 173 against 155 without a planner. The
estimate had averaged the cost of a loan over all tasks, but a busy node lends only its best ones. With that share it takes 156,
and moves nothing.

A lattice makes every boundary task precede a remote send, so these wait for each other: 13 ms on `interior_backlog`, simulated,
for 10, 50 and 200 interior tasks alike. That is not starvation, so `halo_task_wait_ms_p99` now counts only the time behind
interior tasks. Without priorities it is still above 100 ms.

## Result

Commit b26e217, the median and range of 3 alternating runs:

| | steps | `tiles` | `barrier` |
|---|---|---|---|
| Refined Euler, every step committed | 20 | 534 (509-585) | 571 (533-590) |
| Refined Euler, `--commit-interval 40` | 40 | 301 (289-309) | 312 (310-352) |
| `light_kernel`, `--commit-interval 50` | 50 | 396 (379-403) | 614 (608-642) |

Euler's patches cost the same, so equal counts are already the best ranges, and `tiles` only moves half as many. Its tasks
now take 36 ms a step, against 157 in 0.1. In a trace, a step takes about 180 ms, and the step after a regrid waits about 200 ms
more for the slowest node to get its new patches. The first 4 steps take 3.4 s.

The stiff-source case took 468 against 574 under `barrier` at f0ad650, where the target was half. Its tasks are 86 ms of the step, and the
halos, moves and stalls that both policies have are the rest. On `light_kernel` the estimated loads are within 10% of the mean,
but in a trace single nodes end a step 25% late.

## Not built

Moves to a replica holder. A move sends live state, and the holder's copy is on its disk and at least a step old. Only
recovery prefers the holders.
