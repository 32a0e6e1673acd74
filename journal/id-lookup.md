# Checking ids at the owners of their tiles

**Problem.** Under the first design in [api-rules](api-rules.md), every spawned id travelled to the root, which sent it to each subtree whose
id range included it. Under a lattice that is every subtree, so the root's work was the spawns times its children. With the load of 2,000 nodes and
a commit of 256 steps, one callback took 3.3 s, and the root was evicted. The simulator showed only the bytes, because it did not charge that callback.

## Options

Only the last one was built. The others were rejected on paper.

| option | assessment |
|---|---|
| Divide the root's callback | No eviction, but the bytes still grow faster than the node count. |
| A home by hash of the id, reached directly | A spawn can collide with a patch that continues, so all ids must travel, on N² links. |
| The same, routed through a butterfly | Needs no tile table. But it moves all ids, and adds about 16 messages and links per node at 2,000 nodes to every commit with a spawn. |
| **The owner of the id's tile** | Nearly every id is there already. Chosen. |

## Design

A report says only whether a step has references. When the tokens of a commit are complete, the root sends the list of those steps down the tree. Each
node splits its ids and references by their owner in that step, checks its own part, and forwards the other parts. It replies when the owners have
acknowledged them and its children have replied. If no node forwarded anything, that result is final, and the commit has waited for one round trip, as before.
Otherwise the root discards it and asks again. The lowest violated reference wins, so the error is that of `reference`.

- Any function on which all members agree would be correct. The tile table is one, but only within an epoch. So forwarded ids last for one epoch, and a
  lookup waits for the epoch's first table. A commit with spawns can therefore no longer overtake a recovery.
- Successors go by the owners of the step that produced them. By those of the next step, every move would cause a second lookup.
- The first lookup skips subtrees that have reported nothing, so that an idle, slow node delays no commit. The second visits all, since such a node may own an id.
- A callback handles 16,384 ids, rounded up to a whole step.

## Measurements

Simulated, storage bytes per step of the busiest node:

| workload | nodes | before | after |
|---|---|---|---|
| flares, 75 patches of 32 bytes per node, one commit of 12 steps | 64 | 88,374 | 4,658 |
| | 256 | 598,984 | 5,866 |
| 40 patches per node, a regrid in each of 20 steps, default commits | 16 | 92,830 | 27,320 |
| | 128 | 803,221 | 27,585 |

The second workload took 1.857 s before and 1.860 s after on 16 simulated nodes, and 1.929 s and 1.925 s on 128, with equal digests.

Real, on a busy machine: 17 processes with 600 initial patches each, a regrid in every step, and a commit of 256 steps. Before, two runs
had evictions and never committed. Two runs afterwards had no eviction. They took 104 s on about 7 cores and 199 s on 4, and the root's peak memory was 0.98
and 1.03 times the median. The first had timers around the validator's calls:

| longest call on any node | CPU time |
|---|---|
| a slice of the lookup | 3.2 ms |
| `create_local_report`, for 256 steps | 39 ms |
| `add_local_summaries`, for 256 steps | 38 ms |

The last two grow with a node's patches, and not with the cluster. `StepWindow` makes a similar copy in the same callback as the last one, so that callback probably
exceeds 50 ms. It was not timed as a whole.

## The run that never committed again

After its evictions, one of the earlier runs had idle workers for 10 minutes. That is probably a slow replay, and no deadlock. With a quarter of the patches,
two nodes were stopped for 4 s each near step 200, one after the other. The first replay from step 0 took 10 s. The second took 156 s, nearly four times what 17 nodes
had needed for all patches, and then the run went on. In a repeat, one node used 69% of a core, two used about 20%, and 14 were idle. No lookup had begun by then.
Why the second replay is so much slower than the first was not found.

## What still goes to the root

- Merge messages whose two ends are in different subtrees.
- All references of `FinishedStepCheck`, which runs once, when a run is about to fail in a step that is not stored.

**Tests.** `StepValidator.*`, and `tests/test_cluster_growth.py`, in which the busiest of 128 nodes sent 11.7 times the bytes of the busiest of 16 before.
