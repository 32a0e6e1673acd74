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
