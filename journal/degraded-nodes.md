# Degraded nodes

In release 0.1, one slow node of 6 held the run at 25% (a 50 Mbit/s link), 37 to 55% (syncs of 100 ms) or 48 to 57% (two busy
processes on its core) of the rate without it. [docs/internals/degraded-nodes.md](../docs/internals/degraded-nodes.md) describes the mechanism.

## Options

Only the last row of the first table and the last two of the second were built. The others were rejected by reasoning.

| taking work away | verdict |
|---|---|
| A weight in the cost function alone. | A commit waits for every voter and replica, however little they carry. Kept for mild CPU delays. |
| Evict the node until it passes a probe. | Every saved step loses a copy, and a short slowdown copies a whole disk. |
| Drain it. | Keeps 3 copies, but also copies a whole disk. |
| A mark on the member, set by an epoch. | It reuses the hand-over of a drain, and moves no saved step. |

| measuring | verdict |
|---|---|
| Heartbeat delays. | Small messages in the control lane see neither bandwidth nor disks. |
| Replica acknowledgements, and the time that workers don't run. | The same bytes go to three nodes, so each batch is a controlled comparison, at no further message. The first design. |
| A timestamp on every message. | The [second design](#second-design). An echo of the least clock difference cancels the offsets. |

## First design, simulated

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

## First design, real processes

Six pinned nodes on a quiet machine, three runs each, from 15 s after the fault:

| fault | first design | with the restart |
|---|---|---|
| syncs of 100 ms | 100 to 102% | not repeated |
| two busy processes | 96 to 97% | not repeated |
| 50 Mbit/s | 11 to 44% | 97%, in one run on a busy machine |

On 27 healthy one-core virtual machines, seven workloads had two suspect rounds in all, and no exclusion. In another batch, one of ten runs of
`edge.toml` excluded a node for its CPU. Both preceded the two-round rule below.

## What failed in the first design

- **Handing tiles over a slow link.** The exclusion came after 13 s, but the node had computed 6 steps ahead and owned 3 more. Their
  records left at 1.5 s a step, and then the patches did. Now a node whose records take over 1 s to leave restarts, and its replicas repeat
  those steps. `min_copies` can show 2 until it has rejoined; in the one logged run it was replaced within a single epoch, after 0.1 s. A loss of
  over 2 s now needs only two rounds.
- **Charging a link only for its batches.** At 20% packet loss the peers were idle for 60% of the time, but batches explained 10 to 15%, so the run stayed at 54%
  (simulated). A link 16 times slower than the median now counts fourfold, which gave 100%.
- **Moving tiles from a CPU delay of 0.25.** A healthy cluster of virtual machines had a median of 0.36. The limit is now 0.75; its gain was not measured.
- **Probes without the link's fourfold weight.** A lossy link passed them and was excluded again 11 s later, at 84% (simulated). With the weight it is 100%.

## Second design

The first design excluded a healthy node in 6 of 27 runs on 200 machines. It never excluded a node with 20 times slower tasks, which held 12 machines
at 68% of the rate without it. Its samples travelled only with stored steps. So links are now timed on every message, samples leave once a
second, probes produce ordinary samples, and audits compare processors. [Another entry](figures-before-0.2.md#degraded-nodes) has the results.

### False exclusions

Each row was found by logging every sample of a healthy run. They were fixed in this order, and not measured apart.

| symptom | cause | change |
|---|---|---|
| Links at 15 to 20 times the median, on 200 machines and simulated. | A replica link carries only batches one way, so an acknowledgement was charged their transfer as its round trip. | A round trip is split by the sizes of its two messages. |
| CPUs at 17 to 28 times the median. | A borrowed task's time was compared with its owner's estimate, which was 13 times too low on `light_kernel`. | Only tasks that ran on both nodes are compared. Estimates merely trigger audits. |
| CPUs at 3 to 5 times, on `edge`. | Probably noise in audits of microsecond tasks. | 200 us are added to both times, and the limit rose from 2.3 to 3. |
| The tree root at 2.4 times. | Probably its own traffic. | The limits grow with a node's traffic. |
| One of 6 equally slow links (simulated). | Queues in a saturated network differ by over 4. | The limit grows with the transfers under way. |
| On Euler, a busy node at 1.7 to 2.9 times, in 4 of 5 runs. | Traffic stalls only a busy worker, and the median node was 65% idle. | The median has a floor, from the typical traffic. |
| `light_kernel` with `--commit-interval 50` on 200 machines: 10 exclusions, and the run timed out. | Stalls of a few seconds, probably from first-touch page faults. Each epoch then replayed 4 to 17 s of messages, and that slowed further nodes. | The price includes the replay, rounds during it are ignored, and short slowdowns must cost more. |
| `heavy_patch` on 27 machines: 4 nodes, one at 1.3 times, were excluded and then evicted during the first commit; 14 epochs. | Probably page faults again. Each recovery loaded the next node. | Only links evict, once a minute. Growing memory is discounted, at a guessed 10 ns a byte. The price includes the moved bytes. |

Before the last row, `edge`, `light_kernel` and Euler at both commit intervals excluded none of 12 machines, in one run each. The cause of the first design's
false exclusions is not confirmed. New links were then paced by a burst limiter, and some took 30 times the median for their first steps.

### Handing over

A node behind 50 Mbit/s has computed 8 steps ahead by the time that it is excluded. On 12 machines with `drift`, from the fault to the normal rate:

| handover | seconds |
|---|---|
| The node sends all of its records and tiles. | 25 |
| The coordinator evicts it once the cluster stands still ([removed](bugs/health/slow-link-eviction.md)). | 13 |

Discarding a live node's activations without a restart would keep its copies readable throughout. It needs a reset of the engine, the router and
the record writer, and was not built. The evicted node was back after 1.8 s.

Simulation found two more faults. With four degraded nodes, only the last handover was tracked, so an innocent node was evicted and one commit took 48 s.
And a node that had been evicted for late heartbeats rejoined as healthy, which cost 8 s; one slow round now excludes it. Probing every rejoining node
first was rejected on paper: each pause and partition would cost an epoch more, and show a false warning.

On machines, a disk with syncs of 500 ms stalled Euler for 19 s after its exclusion. The node's own records stayed on that disk; they now move too.

### Probes

- A megabyte a second passes a disk that is capped at 5 MiB/s, and failed for minutes on a healthy one, probably because a new file syncs more slowly per byte than a large batch. The node
  now repeats its former load.
- A megabyte on a link of 160 KB/s delayed heartbeats until the node was evicted (simulated). The size now adapts.
- Two busy processes gave an idle node a CPU delay of 0.9, which is near what traffic gives a working one. The typical delay is now added to the probed one.

## Single faults on 12 machines

On 12 machines, at commits 22b26eb to 117a682, against the same run with one node killed. The target is 90%.

| fault of one node; * on the coordinator | `drift` | refined Euler |
|---|---|---|
| tasks 3 and 20 times slower | 105%, 104% | |
| 2 and 8 busy processes | 100%†, 99%* | 102%* (2) |
| frozen for 100 and 900 ms of each second | 107%, 92%* | **86%***, 106% (400 ms) |
| syncs of 100 ms | 98%* | 97%* (500 ms) |

† That fault ended after 20 steps, and the node was readmitted.

Further faults followed each other in one long run of `drift`, where a step took 455 ms with 12 healthy machines. With
one killed it took about 495 ms, in other runs.

| fault | ms per step | adapted after |
|---|---|---|
| 50 Mbit/s | about 500 | 25 s |
| 20% packet loss | about 485 | 14 s |
| 200 Mbit/s | about 470 | not excluded |
| a disk capped at 10 MiB/s | about 455 | 7 s; writers chose other replicas, without a warning |

Simulated, `benchmarks/degraded_nodes.py workloads/drift.toml --nodes 12 --node 11 --network slow --steps 90` gives 99
to 110% for 19 faults, from mild ones to a twentieth of a core, 0.5 Mbit/s and 40% packet loss. The adaptation costs up
to 9 s more than a dead node does, and 21 s for the twentieth of a core. The samples take at most 0.08% of a core on
average, and 1% on the tree root of 200 simulated nodes.
