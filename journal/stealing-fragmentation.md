# Fragmentation and halo peers

All figures are simulated, one seed each. *Halo peers* is the mean number of other nodes that hold a neighbour of a node's
patches, at the start of the last step. [stealing-end-of-step.md](stealing-end-of-step.md) defines *steady* and slow A and B.

## The problem

The share of remote halos was flat at 27%, but a node had 32 halo peers in the simulator and 37 on 280 real machines,
where a compact partition has 6. Each peer costs at least one packet per step, and each new one a connection.

A dump of all patches after 15 steps of `campaign.toml` on 150 nodes showed 10 connected components per node, 5.5 of them
single patches. Defragmentation moved single patches by majority, each in every second step. That cannot dissolve a block
of 2 x 2, and pulls made new components as fast as it removed them.

## Options

`campaign.toml`, slow A, 100 to 128 nodes, per node and step:

| selection and defragmentation | halo peers | routing packets | patches moved | steady lost, % |
|---|---|---|---|---|
| Single patches only; those without a local neighbour go at once | 25.7 | 36.9 | 12.9 | 15.2 |
| Components of up to 8 patches and 6% of the node's work go whole | 18.7 | 31.4 | 14.8 | 15.2 |
| That, and brokers prefer the victim's halo peers as thieves | 18.4 | 31.3 | 14.9 | 15.1 |
| That, and victims strongly prefer patches that touch the thief | 18.5 | 30.0 | 15.7 | 15.3 |
| That, and a halo peer is overfilled and passes work on | 17.7 | 28.9 | 16.8 | 15.4 |
| That, with components of up to 25 patches and 20% | 13.1 | 25.9 | 21.9 | 15.6 |

Only moving whole components reduces the peers. The guess that thieves must be chosen by adjacency was wrong.

Peers trade against migrations at about even cost, so lost time hardly moves. On slow B at 280 nodes, single patches alone
gave 33 peers and 23.5%, and components 22 peers and 23.6%. On `fast`, `drift.toml` went from 27 to 20 peers and
`steal_storm.toml` from 41 to 26, both at equal lost time.

**Chosen:** components of up to 12 patches and 8% of the work, since fewer peers also mean fewer connections. Single patches
move in every third step, which saves 1 to 2 moves per step for 1 point of remote halos. Selection counts a neighbour on
a third node like one on the victim, because it may need a new link: 3 fewer routing packets on `campaign.toml`, for one
more patch moved.

## The memory budget

Defragmentation used to push patches while every node was below 75% of its budget, and before the first round. Nothing
bounded what arrived within one step.

Asking the receiver would add two messages to each of about 3 pushes per node and step. Instead the root divides half of
the smallest free budget among all senders and two rounds, and pulls leave that half alone. The bound is pessimistic: it
assumes that all nodes push to one. With 1.3 GB free and 1,000 nodes it allows 330 kB per pair, or 5 to 8 patches of
`campaign.toml`.

At 10,000 nodes that is less than one patch, and defragmentation stopped. So a node now asks, but only for what exceeds the
allowance. `campaign.toml` on 64 nodes and `fast`, after 40 steps:

| budget | rule | remote halos, % | lost, % |
|---|---|---|---|
| 1,300 MiB | allowance alone | 23.9 | 2.61 |
| 16 MiB | allowance alone | 48.5 | 2.72 |
| 16 MiB | asks for more | 24.2 | 2.65 |

## Large patches

Seconds of virtual time. `heavy_patch.toml` on 12 nodes for 60 steps, `all_large.toml` on 8 nodes for 150:

| workload | link | `none` | `brokered` | moves |
|---|---|---|---|---|
| heavy_patch | 1.6 GB/s | 20.5 | 13.3 | 9,211, of 61 kB on average |
| | 100 MB/s | 26.9 | 20.0 | 8,827 |
| | `medium` | 25.7 | 19.3 | 9,147 |
| all_large | 1.6 GB/s | 16.1 | 11.1 | 6, none unprofitable |
| | 100 MB/s | 18.8 | 16.0 | 5, none unprofitable |
| | 20 MB/s | 41.5 | 41.7 | 0 |

Where nothing can move, the rounds' own messages made `brokered` 0.5% slower than `none`. They
[now stop](stealing-rounds.md) in that case.
