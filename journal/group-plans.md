# Planning loans per group

**Problem.** Every node received the loads of all nodes and derived the whole plan before it delivered a reduction. That took 0.9 ms at 2,000 nodes and 5 ms at
10,000, in a step that should take 50 ms, and the root sent the table to each of its 37 children. The simulator did not charge the plan.

## Options

| option | assessment |
|---|---|
| Every node derives its group's plan, after it has delivered the result. | Not built. The plan arrives after the first tasks were released, and 256 nodes repeat one computation. |
| Strided groups, each a sample of the whole cluster. | Not built. Their means would be closer, but they are no subtrees, so their loads need messages of their own. |
| Diffusion between partners. | Not built: 24 more messages per node and step. |
| **The first node of each block of 256 plans, and sends each node its part.** | Chosen. It plans while its partial result travels to the root and back. A leaf gets 80 bytes. |

A last block of under 128 slots joins the one before it, since a few nodes without a plan would delay all. Their common ancestor plans that group. Below 384 nodes
there is one group, with the former partners and the former plan. Its root still plans before it sends the result, which takes at most 0.15 ms.

## Partners outside the group

Simulated, `fast`, 1,024 nodes of one worker, patches of 8 x 8, 10 steps, one seed. Milliseconds per step:

| | `drift` | `steal_storm` | busiest node on `steal_storm`, KB per step |
|---|---|---|---|
| one plan, not charged | 270.5 | 160.4 | 762 |
| groups, 12 partners inside | 272.9 | 164.5 | 710 |
| 10 inside, 2 outside | 271.6 | 164.8 | 490 |
| 8 inside, 4 outside (chosen) | 271.0 | 164.4 | 491 |

So groups cost 0.2% on `drift` and 2.5% on `steal_storm` at this size, where the former plan would have cost 0.3%. I had expected the outer partners to close
that gap. They do on `drift`. The cause on `steal_storm` was not found: its groups probably differ in their means, and requests come too late for 18 ms tasks. A second
plan between the groups' means, one step old, is the next thing to try.

On `campaign.toml` with 32 workers, the busiest node sent 82 KB of reductions per step at 256 nodes and 747 KB at 2,000 before. It now sends 22 KB at 256 nodes, and 23 KB
at 4,000 nodes of one worker.

## A leak that the growth test found

Loads first travelled inside the reports, which are cumulative. Under imbalance a node forwards its report again after every change, so the last group's loads
were sent about 25 times: 112 KB per step at 2,080 nodes against 43 KB at 520. They now travel beside the reports, once.
