# Repair that uses the whole cluster

## Problem

In 0.1 a writer kept its two partners for ever. On 24 nodes that gives 8 closed triples. When two disks of a triple were lost, the
third sent everything twice at 32 MiB/s, newest steps first, so the oldest steps had one copy until the very end: 68 s for 1 GiB a
node on 12, 24 and 48 nodes alike (simulated), or an hour at 60 GB.

## Options

All figures are simulated: `repair_benchmark benchmarks/repair.toml --disk-mib 1024`, 24 nodes, seed 1. The cost is the throughput
from the loss to the third copy, against that of the same 22 nodes afterwards. It includes the recovery of the lost tasks.

| design | network | s to 2 copies | s to 3 | cost |
|---|---|---|---|---|
| 0.1 | fast | 68.4 | 68.4 | 0.6% |
| Second copies first, scattered targets that become sources, the new rates; fixed partners | fast | 12.4 | 12.4 | 2.4% |
| Changing partners too, but third copies at a fixed 32 MiB/s | fast | 2.4 | 8.4 | 3.8% |
| | medium | 2.4 | 8.5 | 10.7% |
| | slow | 6.3 | 9.2 | 26% |
| **Changing partners, third copies at 4% of the core time** | fast | 1.5 | 5.5 | 5.4% |
| | medium | 3.7 | 16.5 | 5.3% |
| | slow | 6.2 | 17.3 | 12.8% |

The second row is also what data written by 0.1 gets. It meets a fifth of the old time, but only by a higher rate on one node, so
a larger cluster gains nothing. The fixed rate was harmless while one node paid it, and cost a quarter of the slow machines once all did.
Those still missed 10%: the floor of 12 MiB/s was above their 4%, and second copies ignored the budget. On `fast`, that design took 5.5, 5.5 and 3.6 s to
3 copies on 12, 24 and 48 nodes.

## Pacing by measured time

On `slow`, a repair costs about 2.7 s of the whole cluster at any rate that we tried. So under 10% means at least 27 s, and half of 0.1's time
means at most 35 s. The link estimate, from which the rate came, omits the disks and the hypervisor's CPU time. The time that a window takes includes them.

| design, on simulated `slow` | seeds | s to 2 copies | s to 3 | cost | with recovery |
|---|---|---|---|---|---|
| The pause follows the acknowledgement; at least 10 MiB/s | 1, 2, 3 | 6.2 | 21.4, 25.5, 21.5 | 11.7, 10.1, 10.9% | 12.4, 11.2, 11.6% |
| A pause of 3 times the window's time, within the same bounds | 1, 2 | 6.2 | 21.4, 21.4 | 12.7, 11.0% | 13.3, 12.3% |
| 9 times; at least 7 MiB/s; second copies 4 times as fast | 2 | 9.1 | 37.7 | 6.5% | 7.2% |
| **The same, at least 8 MiB/s** | 1, 2, 3 | 9.2, 6.2, 9.2 | 25.5, 33.6, 25.5 | 9.8, 8.4, 10.0% | 10.4, 9.2, 10.4% |

The seeds differ by as much as the two targets leave room, so `slow` is at the limit of both. The likely cause is the share of the busiest sender; we did not confirm it.

With real processes, 2.5 s of repair had been too short to tell from recovery. The benchmark now takes the time of every commit, and counts from the first one
after the loss. The slowest of its three runs came directly after the disks were filled.

## How partners change

These were compared on paper.

| option | why not |
|---|---|
| Random partners for each segment | A disk's number of writers is then about Poisson, and a commit waits for the busiest disk. |
| A fixed list of even assignments, which each writer steps through with its own segments | Writers are at different positions of the list, so the same. |
| An assignment derived from the step and the commit's size | It flaps when the size is near a boundary. |
| **One seed in the log, which the root changes** | Chosen. Every disk has 3 writers under each seed. |

A change opens links, so it follows the data that stays on the disks and not the data written: `--keep-last 2` never reshuffles.
With every step kept, `campaign.toml` on 260 simulated `slow` nodes made 2,759 steps an hour with changes and 2,784 without, in one
run each. On 24 nodes the difference is 0.1 to 0.4%.

Two costs remain. Each seed adds up to one triple per node whose loss destroys something, so 3 simultaneous losses are likelier to lose
a little. And a disk holds segments of about two more writers per seed, some 280 at 60 GB in a large cluster, each of which it
contacts in an audit round. That has not been measured at 2,000 nodes.

## Even partners

Keeping usable partners makes a recovery cheap, but after 16 restarts among 49 nodes a disk served 1 to 6 writers. Writers now return
to the ring 10 s after the last membership change. The stride of a third, rounded up, also left a short last gap: on 10 nodes, 4, 4 and 2,
so a triple could have two members in a domain of 3. The gaps now differ by at most one.
