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
  40 peers a step, I estimated 1.3% of a core for those. `TCP_INFO` shows an unanswered retransmission after 0.2 s for one system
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
