# The cost of a membership change

**Problem.** On 1,000 real machines a few machines lose many of their paths, and first contact is slow when many happen at
once. Each epoch opened thousands of links, one of which was likely to be dead, so one eviction led to the next
([the runs](scaling-prediction.md#the-result)). The aim was that a change of k members opens links in proportion to k.

All figures are simulated, one seed unless stated, with `--network slow --speed-ratio 1.3` and patches of 8 x 8 or 4 x 4
cells, because every copy stays in memory. Task costs are those of `campaign.toml`; the cost of bytes is understated.

```sh
build/bin/membership_benchmark workloads/campaign.toml --nodes 1000 \
  --phases none,none,kill-one,restart,kill-coordinator,restart,none,kill-tenth,restart,churn
```

## Before and after

1,000 nodes, the 4 steps from each change. An undisturbed commit gap is 1.3 s. Nodes are killed, so their peers see resets and
detection takes little time. *Before* is e53f3b0. *After* is 35bf54b, which also has rerouting, a new failure detector,
changes to stealing and a simulator with slower first contacts. The middle figure has only the slots, the census and the hints
below, on that simulator.

| change | links opened by recovery | by all protocols | longest commit gap, s | tasks re-executed |
|---|---|---|---|---|
| none, steps 1 to 4 | 981, 45, 46 | 23,260, 20,324, 14,451 | | |
| none, steps 5 to 8 | 0, 0, 0 | 6,855, 8,371, 4,069 | 1.36, 1.70, 1.39 | |
| 1 leaves | 9,646, 19, 28 | 15,568, 5,212, 3,615 | 1.77, 1.47, 1.44 | 234, 240, 216 |
| it returns | 5,051, 2, 1 | 8,775, 3,690, 2,812 | 1.69, 1.51, 1.53 | 25, 12, 0 |
| the coordinator and 1 more leave | 7,362, 42, 45 | 11,095, 3,682, 3,875 | 2.39, 1.54, 1.41 | 410, 384, 424 |
| they return | 3,477, 2, 1 | 5,893, 3,200, 2,757 | 1.92, 1.35, 1.46 | 26, 0, 0 |
| none, later | 0, 0, 0 | 2,727, 2,686, 1,875 | 1.32, 1.35, 1.33 | |
| 100 adjacent ones leave | 21,982, 1,272, 1,799 | 33,105, 12,083, 15,435 | 3.78, 4.34, 2.88 | 20,275, 20,330, 20,663 |
| they return | 8,472, 92, 91 | 16,554, 8,274, 6,649 | 1.94, 1.79, 1.63 | 8, 0, 0 |
| an epoch every 3 s | 12,506, 24, 37 | 18,012, 5,035, 4,646 | 1.75, 1.50, 1.45 | |

A census took 37,000 packets and takes 4,400. Storage opened at most 11 links for one or two nodes, before and after: a writer
keeps its replicas until one of them leaves. Nearly all links that remain are those between thieves and victims, which open
with or without an epoch. When 100 leave, the figures include attempts to reach them, about 200 of them by the coordinator.

I had expected the shifted ranks to matter most. The census did: 62% of the links after one eviction.

## Ranks

| option | verdict |
|---|---|
| The last rank fills the hole | Not built. Its patches are far from those of its new broker group, and a smaller member count still moves the borders of all groups. |
| Structures by node id, as in the control plane | Not built. Ids are random, so subtrees and broker groups would no longer hold neighbouring patches. |
| **Slots that stay vacant** | Chosen. Ranks remain dense and in order. The tree and the broker groups follow slots, and a returning node gets the slot that its name had. |

Homes still divide the ids by rank. With homes by slot, 100 adjacent vacancies would give one node 101 shares. A home moves by at
most k ranks, and what is sent to it is relayed. The slots were not measured apart from the census.

## The census

| option | verdict |
|---|---|
| Reports through the batch relay | Not built. 37 reports and acknowledgements over 2 or 3 hops are about 0.2 s of CPU time per node. |
| An exchange along each digit of the rank | Not built. It keeps each node's share constant, but needs 15 to 34 links per node that nothing else keeps warm. |
| **Up and down the tree** | Chosen. The same messages that confirmed delivery now carry the reports, over links that every step uses. |

The price is that reports between the root's subtrees pass through the root: 21,000 entries or 1.2 MB at 600 nodes, growing with the
node count. [The earlier rejection](recovery.md#joining-reports) was about a root that gets every patch. That nearly happens on a resume,
where two of three copies are a third of the ring away from their home. There the first commit comes 2.3 s after the epoch
begins at 1,000 nodes, against 1.8 s in a new run. Larger clusters have not been measured.

Most entries were records on replicas. A member that wrote a record has its successor or a snapshot of it, so only records of departed
writers are listed now. Other nodes do not read their disks, and a slow disk no longer delays every epoch.

## Locations

A new epoch forgot all locations, so every retained halo went to a home, and every live patch registered there. Old locations cannot
stay valid, because a migration may have been discarded. They are now hints that a message follows at most 3 times before it goes to the home. The
census's reports register the live patches, and a node drops the halos of activations that it has finished.

## The relay

`BatchRelay` used links between ranks that differ in one digit, and those were themselves first contacts. It now takes the open link that leads
nearest to the destination. 600 nodes, links opened by routing:

| next hop | steps 1 to 8 | steps 9 to 40 | 40 steps, s |
|---|---|---|---|
| one base-16 digit | 8,434 | 4,301 | 53.0 |
| any open link that gets closer | 3,367 | 3,504 | 53.4 |
| one that halves the distance (chosen, as it bounds the hops) | 4,180 | 3,557 | 53.3 |
| one that quarters it | 5,880 | 4,320 | 53.1 |

A direct link after 8, 16 (chosen) or 32 relayed batches opened 200, 77 or 38 links in 3 undisturbed steps, for 83,700, 85,900 or 89,200 packets.

Keeping links open for 300 s instead of 30 s saved 3 to 8% of the openings in steps 26 to 100 on 300 nodes, and no time. Most links that open are
to new peers, so the timeout stayed.

## Smaller changes

| change | gain |
|---|---|
| Both replicas share a lost node's patches. One had them all, because its copy ranked first. | 600 nodes, power loss: 0.70 to 0.73 s from the epoch to its first commit, against 0.70 to 0.82 s, 4 failures each. |
| A new run creates its patches without waiting for the census, whose tree is all first contacts. | 600 nodes, 3 seeds: 1.73 s from the epoch to the first commit, against 2.26 s. |
| Ordered patches are located before they are loaded. Those loaded first took their neighbours for remote, which made their interior tasks urgent. | `halo_task_wait_ms_p99` on 6 nodes and 8 seeds was 5.6 to 10.2, and is 6.1 to 9.2. A failing test showed it. |
| A migration that an epoch discards is not counted as re-executed. | One join at 1,000 nodes had reported 1,878 such tasks. |

## What remains

A join still starts an epoch, with a census and one more push of the retained halos. It adds 0.15 to 0.3 s to one commit gap. Avoiding that needs
messages that survive an epoch change, and a tree that changes while partial results are in transit.
