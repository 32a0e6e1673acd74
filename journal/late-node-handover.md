# Taking work from late nodes

**Problem.** On separate machines, 2 to 15% of the nodes stall, and the set turns over about once a minute ([selection](late-nodes.md)). Marking a node as degraded
starts an epoch, which stops all halos during the census and resets the planner, the loan plans and the mirrors. On 499 machines it cost about 130 ms on
`solver` and 250 ms on Euler. [Load balancing](../docs/internals/load-balancing.md#late-nodes) describes the result.

Unless a section names machines, figures are **simulated** ms per step on `--network slow`, one seed each. A driver made the marks itself, every 2 s, and the nodes did not
stall, so the figures show only what a handover costs. *Uniform* is a compact placement of 31 equal patches per node, with one reduction per step. *Solver* is
`solver.toml` with small patches, which gets a lattice.

## No epoch

The set is soft state of the root, and travels with the balancer's decisions. Uniform, 128 nodes, 12 of which are replaced every 16 s:

| | ms per step | epochs in 14 s | moved patches |
|---|---|---|---|
| no marks | 119.7 | 0 | 0 |
| an epoch per change, without the readmission ramp | 145.7 | 8 | 4,580 |
| **in the decisions** | 132.3 | 0 | 7,113 |

The rest is the capacity of the late nodes. An epoch also shortens the tile table, which a decision cannot do, so surveys now have a bound in elapsed time.
Asking all nodes for their newest step would lift that bound, but is a second census, and was not built.

## Substitutes and spares

| | uniform, 128 nodes, 2 KiB patches | uniform, 100 nodes, 96 KiB | solver, 100 nodes, before the heirs below |
|---|---|---|---|
| always divide the tiles | 132.3 (7,113 moved) | 378.4 (5,144) | 1,570 |
| a readmitted node takes them all | 132.3 (5,444) | 375.8 (5,392) | 1,552 |
| **and up to 4% of spares** | 133.0 (2,903) | 371.8 (3,567) | 1,541 |
| and the new links open a step early | 133.2 | 371.9 | 1,544 |

I had expected much more than these 0 to 2%, which one seed hardly resolves. A step waits for the node that moves most, and a substitute moves as much as
the worst node of a new cut. Spares stayed because they move a third to a half fewer patches. The early links were dropped.

## Heirs under a lattice

The first version divided a late node's tiles as a drain does, each to the least busy node. Its 4 neighbors then had 48 new halo peers each, and every
peer costs messages in each of 13 rounds. On 499 machines the mean rose from 5.5 to 41 peers, and exclusion lost more than it gained.

| solver | 64 nodes, 10 late | their halo peers | 200 nodes, 14 replaced every 30 s |
|---|---|---|---|
| the least busy nodes | 2,049 | 33 | 1,952 (12,219 moved) |
| the owners of the 8 surrounding blocks | 1,820 | 10.6 | |
| **the owners of the 4 adjacent blocks** | 1,809 | 9.5 | 1,698 (1,438) |
| a new lattice at each change (2b94426a) | | | 1,694 (10,313) |
| a cluster of only the 54 other nodes | 1,740 | | |

Adjacent owners are already each other's neighbors but one, and loans take their surplus of a quarter. A new lattice is as fast here. But each node then sends
to about 48 others, which are 24,000 first contacts on 499 machines, and such bursts [have led to evictions](stable-topology.md).

A readmitted node takes a divided residue back whole. After 10 of 64 nodes had returned, a step took 1,375, against 1,521 with ordinary moves.

## Roles

Here the late nodes did stall, for 10 to 200 ms and 30% of the time, and the set was constant.

| | uniform, 20 of 128 | solver, 10 of 64 |
|---|---|---|
| marks without stalls | 137.1 | 2,068 |
| late nodes keep their tree positions, votes and copies | 140.1 | 2,091 |
| the parents of the survey tree become leaves | 141.7 | 2,089 |
| all are degraded, so leaves of both trees, without votes or copies | 139.7 | 2,075 |

So with mirrors, everything that still waits for a late node costs 1 to 2%, and trees that change within an epoch were not built. A reduction waits for an empty
leaf only once, for 20 ms. A view of under 32 nodes has no mirrors, and its root needs the epoch.

## Copies

On 12 machines of 8 cores, alternating runs of 18a45005. The digests of all variants were equal.

| a late node's share of the copies | `blob` | Euler |
|---|---|---|
| **the usual one** | 124, 107, 153 | 242, 347 |
| none | 117, 132, 118 | 236, 341 |
| those of two more writers | 130, 123, 126 | 296 |

No difference stands out from the machines' drift, so storage does not know the late nodes.

## Moves that chase stalls

On 499 machines, uniform Euler moved 11,139 of its 15,625 patches in 90 steps, mostly in small fragments, after a node's stall ratio had been high for 1 to 3 s. In four runs, a step took 326 ms
after a plain survey, 337 after one that listed the tiles in vain, 355 after single moves and 365 after a new cut. That is about 4% in all, less whatever the moves gained.

Three stricter rules (18a45005) were tried there: only new cuts, an imbalance that shows in two surveys, and a cut once the fragments have cost as much. The four runs above had combinations of them, and took 324 to 348 ms, against
346 without, and 323 without late nodes, so none was kept. f86c714b ignores a stall ratio that lasts under 3 s, skips listings that cannot pay, and lets an epoch's first survey overlap a step. It was not timed, and is not kept either.

## Memory

The first version moved a late node's tiles whatever the memory budgets, as a drain does. A model tester showed 6 nodes with 24 MiB each and a budget of 27, of which 5 got 28 to 29 MiB when one
stalled. Late and degraded nodes now stay owners if all patches would take over 85% of the other nodes' budgets (`OwnerSelectionTest.KeepsLateAndDegradedOwnersIfTheOthersLackMemory`),
or if [their patches are too large](bugs/health/late-node-exceeds-memory-budgets.md).

## Tests

`fault_campaign --late-nodes` changes the set after most commits, to any subset, and adds epochs that mark or readmit a member. It found [one older bug](bugs/membership/message-after-removal.md). On the final code, 1 of 1,250 seeds failed, on [a node's status](late-leads.md).
