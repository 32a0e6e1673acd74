# Link threads

**Problem.** The event loop authenticated and copied every stored byte four times: out to two replicas, and in from two writers. That is 1.8 ns per byte on one thread, or 70 ms for a step of `euler` in the
many-core suite, and every halo waited behind it. With that on the loop, `euler` waited for storage or had no work for 35% of its time, and `heat` for 51%.

## Options

| option | verdict |
|---|---|
| Hand one connection's reads or writes to a thread while a large message is in progress. | No change of the protocol, but at most one thread per peer and direction. Halos stay behind megabytes in the socket's buffer, and closing needs both threads. |
| Numbered streams, one per segment and thread, each with the guarantees of a link. [The first design.](commit-pipeline.md) | It needs several open segments, and a lossless close, stall detection and failure reports for each connection. A firewall that admits no new connection would fail a working link. |
| **Data links that promise nothing, below the numbers of [rerouting](rerouting.md).** | Chosen. `PeerStream` already retains each message and restores the order, so single messages can be striped. |

So `DataLink` has two methods, and no callback. The sender polls its state at each send and every 100 ms. Until it is open, and after any trouble, the main link carries the messages. One rule covers all
silent failures, also behind a proxy: a message without an acknowledgement for 6 s closes the links. That also ends their use on a path so slow that they are pointless. The acceptor makes the handshake on the event
loop, where the limits on strangers are, and then passes the socket and the keys to a thread. TCP and shared memory are both `TcpConnection` there, so the arena code was not extracted, and halos do not use the interface.

The simulator delays each such message by up to 200 us and sends it on the ordinary link, and its resets and stalls break the data links too. It still charges their bytes to the event loop, so it understates nodes of many workers.

## What failed

**The first version gained little:** `heat` took 58 and 63 ms a step against 75 without it, `euler` 194 against 213, and 4 threads were no better than 2. A timeline of the profile showed that the link threads together never used more than one core. They were started
by the first large send, which runs on a worker, and inherited its pinning and its low priority. They now start with the network.

**Memory.** With a window of 48 MiB and 8 links per peer, a node of 64 workers and 6 MB of state took 167 MiB, where its bound is 130. Each link's arena had touched its own pages. The window is now at most half a step, and a
sender uses one link per 3 MiB in flight: 122 to 126 MiB. Under a heavy load one run still took 146 MiB. The first step had also touched the arenas of the main links, while the data links opened. So a local
peer now gets one link, which takes messages at once.

## Results

An idle machine with 32 cores, one build with switches, one run each, at a fixed price of 4 ns per stored byte. Milliseconds per step on 3 nodes of 10 workers over TCP:

| link threads | 0 | 2 (chosen) | 4 |
|---|---|---|---|
| `heat` | 64.2 | 49.2 | 45.5 |
| `euler` | 169.1 | 134.7 | 137.9 |
| `light_kernel`, uncompressed | | 199.6 | 204.2 |

A link thread takes 0.64 ns for each byte that it sends or receives: 0.22 for GMAC, 0.19 for the kernel's copy, and the rest in TCP. For `euler` that is 110 of a node's 900 ms of CPU time per step.

## Threads of their own for halos, and copies in the idle time

**Problem.** [The table of shares](many-core-time.md) showed `euler`, `edge` and `blob` with 21 to 34% of their cores idle, while commits still added their whole CPU time to a step, or more. A step's records leave in a burst,
in which the 2 link threads were saturated: on average they were busy for 65% of `euler` and 70% of `heat`. Large halos shared those threads. So the threads had to preempt the workers, and each halo waited behind frames of copies.

An idle machine with 32 cores, 3 nodes of 10 workers over TCP, one build with switches. Median (range) of 3 alternating runs in ms per step, with equal digests. The two series ran on different virtual machines.
*Background* means that the bulk threads and the disk threads have the workers' nice value and `SCHED_BATCH`.

| first series | `euler` | `edge` | `heat` | `blob` |
|---|---|---|---|---|
| before | 110 (96 to 115) | 103 (102 to 105) | 28.2 (27.6 to 28.5) | 38.1 (37.4 to 40.0) |
| 4 shared threads | 98 (95 to 99) | 100 (98 to 102) | 26.3 (25.8 to 27.2) | 38.8 (37.0 to 38.9) |
| 2 bulk and 2 urgent threads | 97 (94 to 97) | 100 (99 to 101) | 27.5 (27.5 to 27.9) | 40.4 (38.7 to 40.6) |
| slices of 0.1 ms for the event loop and all I/O threads (`sched_setattr`) | 98 (97 to 98) | 104 (98 to 105) | 27.8 (27.5 to 28.1) | 38.4 (38.3 to 39.9) |
| halos of under 1 MB on the event loop | 99 (95 to 101) | 103 (102 to 108) | 27.0 (26.9 to 29.9) | 39.8 (38.7 to 40.1) |
| 4 bulk threads in the background, 2 urgent ones, and those slices for the latter | 95 (93 to 96) | 97 (95 to 99) | 25.5 (25.3 to 27.8) | 35.4 (33.2 to 35.8) |

The host disturbed two of the three runs of `euler` before the change, so its column shows nothing.

| second series | `euler` | `edge`, disturbed | `heat` | `blob` |
|---|---|---|---|---|
| before | 101 (100 to 103) | 120 (113 to 132) | 27.9 (27.6 to 29.6) | 41.1 (40.2 to 41.8) |
| **4 bulk threads in the background, 2 urgent ones** | 95 (94 to 98) | 106 (105 to 123) | 28.6 (26.0 to 28.7) | 36.0 (35.5 to 38.4) |
| with 1 urgent thread | 99 (97 to 102) | 107 (102 to 113) | 26.7 (26.5 to 26.8) | 37.4 (36.9 to 38.6) |
| `SCHED_BATCH` at the event loop's nice value | 99 (99 to 100) | 113 (103 to 120) | 26.0 (25.3 to 27.3) | 37.6 (36.6 to 39.2) |
| 5 nice levels below the workers | 100 (100 to 106) | 108 (101 to 117) | 27.3 (26.8 to 27.8) | 38.1 (37.3 to 38.8) |
| the chosen row, and an idle worker sleeps at once while an I/O thread has work, so that the kernel moves that thread to its core | 98 (96 to 102) | 106 (98 to 120) | 26.8 (26.5 to 26.9) | 37.7 (37.2 to 38.0) |
| that sleep, with all threads at the event loop's priority | 99 (98 to 100) | 115 (102 to 121) | 27.7 (26.0 to 28.6) | 38.8 (38.0 to 39.0) |

- **More bulk threads** gain 7% on `heat`, and 3% on `edge`. **Urgent threads** alone gain 3% on `edge` and nothing elsewhere, but the lower priority needs them. **The priority** is what gains on `blob`.
- **`SCHED_IDLE` for the shared threads** was my first try, and took 30 to 50% longer on a disturbed host. The halos then waited for an idle core too.
- A thread that writes to a device keeps its priority, because it wakes for each completed write, and the device would idle meanwhile. That was reasoned, not measured.

The committed code, with a switch for the former behavior, in 2 or 3 alternating runs:

| case | before | after | |
|---|---|---|---|
| `light_kernel` | 214 (213 to 215) | 205 (195 to 211) | |
| `edge` | 115 (112 to 123) | 110 (102 to 111) | 108 without the lower priority |
| `blob` | 40.1 (39.9 to 41.1) | 37.4 (36.6 to 37.9) | 38.1 without it |
| `strong_scaled`; `uniform`; `short_steps` | 41.4, 41.6; 114, 115; 87.4, 87.8 | 40.7, 41.2; 114, 114; 86.9, 87.7 | |
| shared memory: `euler`; `heat`; `blob` | 86, 89; 24.0, 24.9; 35.5, 37.2 | 83, 85; 23.6, 23.8; 34.2, 35.9 | |
| `heat` on a virtual disk | 47, 56 | 49, 50 | |
| `euler`, with loopback limited to 30 Gbit/s by `tbf` | 109, 110 | 107, 110 | 105, 107 without `TCP_NOTSENT_LOWAT` on bulk links |
| `heat` on 26, 3 and 3 workers | 36.6, 38.6 | **38.8, 40.2** | Not explained. |
| `heat32` on 7 nodes of 4 workers | 23.2, 23.5 | **24.7, 25.9** | |

So the priority's own gain is 0 to 5%, and the peak memory rose by up to 8%. Nodes of 4 workers lost 8%, presumably because their single bulk thread was the limit. So the lower priority applies only from 3 bulk threads on, which is 8
workers. That case was not timed again, and neither was a real network. Without `TCP_NOTSENT_LOWAT`, and with halo batches that leave at 256 KiB, the other cases stayed within their ranges, so neither was adopted.
