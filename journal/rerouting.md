# Rerouting around broken links

**Problem.** The first run on 1,000 machines lost 80 to 86% ([the result](scaling-prediction.md)). I first read its logs as
machines going silent for many seconds, and planned a faster failure detector. That was wrong. The machines that were evicted as
silent logged their own eviction 40 to 70 ms after the coordinator had decided it, and the same few were evicted again and again,
in runs 12 minutes apart. They were alive, and had lost their paths to some other machines for good. The runtime assumed a
full mesh: each dead path stalled the run until one end was evicted, that end rejoined, and the new links of the new epoch
found the next dead path. With 9 machines that each lose 10% of their paths, the simulator reproduced the run: 86.9% lost,
a longest gap of 49 s and 36 epochs, against 85.7%, 51 s and 34.

## Options

| option | why not |
|---|---|
| Evict faster. | Each dead path still costs a stall, an epoch and a re-run, and in 13 of 30 simulated evictions the healthy end was chosen. Not built. |
| Ban a machine after its second eviction. | It discards a working machine, and a slow first contact looks the same as a dead path. Not built. |
| Relay in each protocol, as `BatchRelay` does for halos. | Storage, stealing, the trees and Raft would each need it, and their messages are ordered. Not built. |
| Numbered streams under `Messenger`, relayed when the link fails (chosen) | |

## Decisions within the design

- **The kernel detects the stall.** An acknowledgement timeout would need prompt acknowledgements. At 450 us a message and about
  40 peers a step, I estimated 1.3% of a core for those. `TCP_INFO` shows that the peer's kernel acknowledges nothing for one system
  call, so acknowledgements only free memory and can wait 5 s for a message to carry them.
- **A probe goes first, and the data follows its reply.** Every peer of a dead node tries to reroute. If they sent their retained
  data at once, up to 1 MiB from each of 60 peers would circle among the dead node's ring neighbors, whose heartbeats matter most at that moment.
  The reply also says what has arrived, so little is sent twice. The price is one more round trip.
- **Hops use only open links.** Opening links is the thing that fails. Greedy routing by id needs no table and no view, and the
  heartbeat ring guarantees progress. A node with one working link is found through the paths of its own heartbeats.
- **40 probes a second per node.** When all first contacts are slow, relaying adds load and helps little.
- **A first reset is hidden too.** When a broken link heals, the end that timed out resets the other. A killed process is still
  reported one refused connect later.

## Results

Simulated, 1,000 nodes, the case above: 1 epoch, no eviction, and a longest gap of 3.5 s.

24 real 1-core machines at 382c287, `campaign.toml`, one run each. Three machines could not reach 8 others,
which is 24 dead paths:

| dead paths | steps | lost, % | longest commit gap, s | epochs |
|---|---|---|---|---|
| none | 20 | 18.5 | 1.4 | 1 |
| from the start | 20 | 20.7 | 1.5 | 1 |
| from 20 s to 70 s, during 2 exports | 60 | 20.2 | 2.8 | 1 |

A node finds its dead links one at a time, as it uses them, and each costs it 0.3 to 0.4 s once.

## Two stalls that the simulator could not show

An audit on 24 machines repeated a one-way partition of 6 machines from 10, for 9 s with 4 s between. All checks passed, but one commit gap was
22 s, and only a planned power loss had ended it. Local processes in network namespaces reproduced it, with a log of every message that stayed
unacknowledged. Both causes were in how a TCP connection measures a stall, which the simulator replaces. Four runs of five partitions each:

| change | longest commit gaps, s | steps committed | evictions |
|---|---|---|---|
| none | 19, 16, 12, 19 | 107 to 233 | at least 4 |
| A link that waits for the peer's close frame counts as stalled. It had nothing in flight, and held new messages. | 7, 12, 12, 31 | 107 to 204 | 5 |
| That, and replies prefer a path used in the last second to a direct link. Reverted. | 22, 20, 24, 14 | 100 to 217 | 4 |
| The first change, and a stall is the time without acknowledged bytes, not an unanswered retransmission. | 2.5, 2.3, 2.7, 2.9 | 360 to 384 | 0 |

Messages had waited up to 28 s on links that showed no retransmission. The likely reason is that an acknowledgement that an outage has delayed counts
as a round trip of seconds, and the kernel's timeout follows it. I did not read that timeout. Only the first cause has a regression test.

With the fix, the same partitions on real machines gave no gap above 3.8 s. `campaign.toml` on 64 healthy machines lost 20.6, 19.8 and 19.6%, as before it.

A review then showed that this measure took congestion for a stall: on links of 1 Mbit/s with a queue of 1 s, it logged 186 to 376 detours where
the old one logged 0 to 38, and the relayed copies added to the congestion. A link now first gets the kernel's smoothed round trip plus 4 times
its variation, at most 2 s. In one run on those links 24 steps committed in 55 s, against 1 to 4. The repeated partitions cost somewhat more:
longest gaps of 2.6 to 4.9 s, and no eviction.
