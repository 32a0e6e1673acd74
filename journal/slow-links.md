# Slow links between separate machines

**Problem.** On 1-core virtual machines `campaign.toml` lost 27% at 16 nodes and 36% at 256, and the growth was idle time.
Some migrations arrived 200 ms late, and one of those near the end of a step holds up every node
([how that was found](replication-timing.md)). The machines reach each other through a tunnel over TCP, with an MTU of
60,000 bytes inside.

All figures are single runs on real machines, from a temporary build that logged the time of each message at both ends.
The *tail* is the time from the mean node's end of a step to the last node's.

## Socket options

32 machines, 14 or 20 steps. A migration is *late* after 150 ms.

| options | lost | idle | late migrations |
|---|---|---|---|
| the host's defaults (BBR, 128 KB receive buffer) | 20.2% | 6.6% | 18 |
| `TCP_RTO_MIN_US` of 20 ms | 20.0% | 6.6% | 6 |
| CUBIC | 17.7% | 3.9% | 3 |
| CUBIC, 4 MB buffer, no quick acknowledgements | 17.3% | 4.0% | 0 |
| Reno, buffer enlarged through `SO_RCVLOWAT` (chosen) | 17.2% | 3.6% | 2 |
| Reno, a fixed 4 MB buffer | 17.8% | 4.5% | 1 |
| the chosen ones, and workers under `SCHED_IDLE` | 17.0% | 4.0% | 0 |
| the chosen ones, and 2 MB of unsent data allowed | 17.8% | 4.5% | 0 |

I concluded that BBR's pacing had caused the stalls, and that was at best a part of it. The runs were made in this order on
the same machines, so later ones also met warmer tunnels. At 128 machines the chosen options still gave 0.25 to 0.6% late
migrations and lost 26 to 29%, with or without the short retransmission timeout. They are kept because they cost nothing.
Their own gain has not been separated from the order of the runs.

## Bursts on new links

Of 9,215 migrations that were the first large transfer of a pair of nodes, 98 were late. Of 7,288 on pairs that had made
five such transfers, none was. The tunnel's connections showed the cause: they wait for the receive window, lose a burst of
about 20 segments, and recover by a timeout. That is outside the runtime's sockets, so no option of ours shortens it.

A test without the runtime sent 240 KB once between each pair of 96 machines, about 1,800 times per method, and then
once more:

| method | median, ms | late, first time | late, second time |
|---|---|---|---|
| one write | 14 | 14.2% | 7.6% |
| `TCP_MAXSEG` 8,000 | 12 | 4.4% | 1.8% |
| `TCP_MAXSEG` 16,000 and `SO_MAX_PACING_RATE` 20 MB/s | 16 | 8.5% | 3.8% |
| 30 KB every 2 ms | 19 | 2.1% | 1.0% |
| 12 KB every 1 ms | 26 | 0.7% | 0.05% |

One warm-up transfer does not cure a link, and the kernel does not pace a connection's first ten segments. So
`BurstLimiter` paces the writes themselves, on links whose round trip exceeds 0.3 ms. At 280 machines, 16 steps:

| first burst, growth | late migrations | migration delay p50 / p90 / p99, ms |
|---|---|---|
| no limit | 358 | 9 / 21 / 224 |
| 12 KB, 1/64 | 48 | 21 / 49 / 110 |
| 20 KB, 1/32 (chosen), two runs | 82, 29 | 16 / 37 / 101, 15 / 36 / 85 |

The four runs took the same time within 2%: with the stalls gone, slower migrations and first contacts set the tail. At 96
machines the limiter lost 22.1 and 23.0% against 22.1%. It is kept because the chance of a stall in a step grows with the
cluster, and the limiter's delay does not.

## The limiter is removed

With tiles and fixed partners a node has about 40 links, and most carry less than the limiter's 8 MB in a whole benchmark. So nearly all
halos and loans paid for it. A spinning thread beside plain traffic on a ring of 27 machines lost this much, both ends together:

| writes | ms per MB | packets per MB | ms per 100 KB |
|---|---|---|---|
| one | 19 | 28 | 3.1 |
| 58 KB every 1 ms | 22 | 33 | |
| 20 KB every 1 ms, as the limiter began | 36 | 97 | 4.9 |
| one, with quick acknowledgements off | 21 | 26 | 5.9 |
| UDP datagrams of up to 58 KB | 17 | 18 | 2.8 |

Datagrams would save a tenth, before the cost of making them reliable, so they were not built. Milliseconds per step, the median of 3 on 27
machines, and single runs on 200 with the node names shuffled so that the tunnels are cold:

| first burst | `drift`, 27 | `short_steps`, 27 | `drift`, 200 | `steal_storm`, 200 |
|---|---|---|---|---|
| 20 KB | 482 | 152 | 872 | 388 |
| 58 KB | 473 | | 862 | 443 |
| no limit (chosen) | 475 | 147 | 856 | 385 |

Twelve of the 200 machines had another load, so those columns show only that no large loss appears. Without a limit, 99% of the loans of
`steal_storm` arrived within 37 ms and the latest after 245 ms; with 58 KB bursts, 38 and 237. An owner now runs a late loan itself, which a
migration did not allow.

Without the limiter, each frame of a large message still ended in a partial packet. `MSG_MORE` took `drift` on 27 machines from 505, 493 and 488 ms to 474,
488 and 485, and `burst` from 1,257 and 1,340 to 1,191 and 1,274. Frames of 1 MiB gained as much, but would delay halos on a slow link.

## Links for a few halos

At 280 machines a node opened 3.2 links a step, and first contact takes 30 to 70 ms there. Of those links, 88% were opened for a
halo batch, and three in four of these batches were under 3 KB. Half of all links were used in at most three steps.

`BatchRelay` sends such batches over links between ranks that differ in one digit, and opens a direct link once relaying
has cost as much as a handshake. Simulated, 400 nodes, `--network slow`, 16 steps:

| base of the digits, cost of a link in messages | lost | most peers | routing packets per node and step |
|---|---|---|---|
| no relay | 18.5% | 210 | 43 |
| 16, 8 (chosen) | 18.3% | 114 | 51 |
| 32, 8 | 18.8% | 130 | 48 |
| 8, 8 | 19.6% | 124 | 52 |
| 16, 16 | 19.2% | 120 | 51 |
| 16, 4 | 19.0% | 135 | 48 |

On 280 real machines, alternating, 20 steps: 26.0 and 27.8% lost with the relay, 27.7 and 27.2% without. The busiest node had
144 peers against 235 and 224, and the 99th percentile of a halo batch's delay per hop fell from 58 to 24 and 34 ms. I expected a gain in lost time, and there is
none at this size: the extra hops cost what the handshakes did. The relay is kept because it stops the peer count from
growing with the cluster. The digits were later [replaced by the open links](stable-topology.md#the-relay).
