# Degraded nodes

In release 0.1, one slow node of 6 held the run at 25% (a 50 Mbit/s link), 37 to 55% (syncs of 100 ms) or 48 to 57% (two busy
processes on its core) of the rate without it. [docs/degraded-nodes.md](../docs/degraded-nodes.md) describes the mechanism.

## Options

Only the last row of each table was built. The others were rejected by reasoning.

| taking work away | verdict |
|---|---|
| A weight in the cost function alone. | A commit waits for every voter and replica, however little they carry. Kept for mild CPU delays. |
| Evict the node until it passes a probe. | Every saved step loses a copy, and a short slowdown copies a whole disk. |
| Drain it. | Keeps 3 copies, but also copies a whole disk. |
| A mark on the member, set by an epoch. | It reuses the hand-over of a drain, and moves no saved step. |

| measuring | verdict |
|---|---|
| Heartbeat delays. | Small messages in the control lane see neither bandwidth nor disks. |
| A timestamp on every message. | It would see halos too, but needs clock offsets for each pair. |
| Replica acknowledgements, and the time that workers don't run. | The same bytes go to three nodes, so each batch is a controlled comparison, at no further message. |

## Simulated

Six nodes, as a share of the rate without the node, from 20 steps or 10 s after the fault, on the tree root and on the coordinator
(`src/simulator/degradation_test.cpp`). Above 100%, the node kept some work.

| fault | 64 ms of tasks a step | 384 ms |
|---|---|---|
| disk 400 times slower | 99% | 121% |
| link 2,000 times slower | 92 to 99% | 96 to 103% |
| 150 ms of latency | 99 to 100% | 120 to 121% |
| 20% packet loss | 99 to 100% | 99 to 100% |
| a tenth of a core | 100% | 102% |
| frozen for 400 of 800 ms | 100% | 110 to 112% |
| link 10,000 times slower | **6** to 92% | **46 to 54%** |

The last row misses the target. That link delays heartbeats, so the node is evicted before it is measured, and rejoins as healthy. After
90 s the run is at 101%. Probing every evicted node before it gets work should fix that, and was not tried.

## Real processes

Six pinned nodes on a quiet machine, three runs each, from 15 s after the fault:

| fault | first design | with the restart |
|---|---|---|
| syncs of 100 ms | 100 to 102% | not repeated |
| two busy processes | 96 to 97% | not repeated |
| 50 Mbit/s | 11 to 44% | 97%, in one run on a busy machine |

On 27 healthy one-core virtual machines, seven workloads had two suspect rounds in all, and no exclusion. In another batch, one of ten runs of
`edge.toml` excluded a node for its CPU. Both preceded the two-round rule below.

## What failed

- **Handing tiles over a slow link.** The exclusion came after 13 s, but the node had computed 6 steps ahead and owned 3 more. Their
  records left at 1.5 s a step, and then the patches did. Now a node whose records take over 1 s to leave restarts, and its replicas repeat
  those steps. `min_copies` can show 2 until it has rejoined; in the one logged run it was replaced within a single epoch, after 0.1 s. A loss of
  over 2 s now needs only two rounds.
- **Charging a link only for its batches.** At 20% packet loss the peers were idle for 60% of the time, but batches explained 10 to 15%, so the run stayed at 54%
  (simulated). A link 16 times slower than the median now counts fourfold, which gave 100%.
- **Moving tiles from a CPU delay of 0.25.** A healthy cluster of virtual machines had a median of 0.36. The limit is now 0.75; its gain was not measured.
- **Probes without the link's fourfold weight.** A lossy link passed them and was excluded again 11 s later, at 84% (simulated). With the weight it is 100%.
