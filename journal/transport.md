# The TCP transport

Figures are from `build/bin/platform_benchmark` and `perf`, on loopback, on a busy virtual machine with AMD EPYC cores.

## One connection with lanes

**Problem.** A 64 MiB patch must not delay a halo to the same peer.

A second connection for bulk data was considered and not built. A node cannot open one to a client, so lanes within one
connection are needed anyway, and two connections mean two handshakes and two ways for a link to fail. Instead frames
are at most 256 KiB, urgent lanes fill a frame first, and `TCP_NOTSENT_LOWAT` keeps the kernel's unsent queue short.

| bulk traffic on the link | halo round trip, p50 / p99 | throughput | CPU per byte and end |
|---|---|---|---|
| none | 86 / 143 us | | 18 us per message |
| 32 KiB messages | 378 / 696 us | 1.9 GB/s | 0.46 ns |
| 1 MiB messages | 330 / 640 us | 2.1 GB/s | 0.42 ns |
| 64 MiB messages | 1,046 / 12,224 us | 0.8 GB/s | 0.99 ns |

In the last row a halo waits about 1 ms instead of the 80 ms of the transfer. That row is slower than the others,
probably because each message is received into fresh pages, which the loop faults in and later unmaps.

The host's default congestion control was BBR, and I suspected its pacing timers. Forcing CUBIC changed nothing: the
loop's kernel time on `uniform.toml` was 3.8 and 4.5% of task time, against 4.0 and 4.2%.

## Simultaneous connects and idle links

Neighbours send their first halos at the same moment, so simultaneous connects are the normal case. A tie-break during
the handshake would have to trust an id that is not yet authenticated. So both connections open, and each sender keeps
to its oldest. Idle links need a lossless close anyway, and the same close removes the duplicate later.

One close frame each way is not enough: the end that answers cannot tell a peer that read everything from one that died.
Hence the second, confirming frame.

If the incarnation were checked after authentication, a stale connect to a restarted node
would look to that node like a member's link that opened and failed, and end the epoch. The id is checked before
the proof is sent.

## Silence

**Problem.** A partition between two members must be reported even if both still reach everyone else. A peer that is
merely busy must not be.

`TCP_USER_TIMEOUT` also fires when the peer is alive and its window stays closed, so it was not used. The loop reads
`TCP_INFO` twice a second instead, and looks for retransmissions or probes that the peer's kernel does not answer.

The first version counted one unanswered probe as silence, and the test with a peer that does not read failed. Linux
answers out-of-window probes at most every 500 ms, and the next probe comes only after a backoff. Silence now needs two
in a row.

The handshake has 20 s, because first contact can take seconds on a large network. That has a price: in the test that
cuts one link, a run stood still for 20 s whenever it needed a new connection across the cut.

## Authentication

A frame has two tags, so that memory is allocated only for an authenticated size. A tag costs 370 ns.

| piece size | AES-256-GMAC | Poly1305 (ChaCha20-Poly1305 with associated data only) |
|---|---|---|
| 256 KiB | 3.9 GB/s | 9.3 GB/s |
| 4 KiB | 3.8 GB/s | 8.5 GB/s |
| 1,031 bytes | 3.3 GB/s | 4.3 GB/s |
| 100 bytes | 1.4 GB/s | 1.1 GB/s |

Poly1305 looked like a large gain, but real frames have many small pieces. In a node, OpenSSL's share of task time fell
only from 1.4% to 1.2% on `uniform.toml`, and from 0.58% to 0.52% on `campaign.toml`. Its speed also rests on AVX-512
IFMA, which many processors lack. GMAC stays.

## What a node pays

`campaign.toml` on 6 pinned nodes, per node and step: about 105 sends, 123 receives and 207 `epoll_wait` calls. As a
share of task time, `sendmsg` took 0.75% (on loopback it also runs the receiver's TCP stack), `recvmsg` 0.3%, OpenSSL
0.5%, and the transport's own code 0.07%. What remains is the kernel's cost per message and per byte, so further gains
must come from sending less.

A second measurement of one 256 KiB piece, on a newer processor, gave 6.2 GB/s for GMAC and 9.6 GB/s for Poly1305, but
6.6 and 3.7 GB/s with AVX-512 masked, and a Poly1305 tag of a small frame cost 605 ns against 248 ns. GMAC stays.

## Checked against the libraries' sources

- Asio's epoll reactor is edge-triggered, and `receive_frames` reads once per wake-up. That is safe only because
  `async_wait` calls `epoll_ctl` each time, which reports input that is still pending. The call costs 0.06% of `drift`.
- OpenSSL's GCM takes a null input as the end of the message, but returns early for an empty one, and refuses to reuse a
  nonce after a tag. The code sets a new nonce after every tag, and passes no empty range.

## Unix sockets on one machine

**Problem.** With `drift.toml` on loopback, the TCP stack took 1.1% of all core time, and frame authentication 1.5%.

The nodes of `run` now try a Unix socket first. If the handshake passes and the peer has the same user id, the tags are
zero: nobody else can reach those bytes. Nodes started with `node` keep TCP, so proxies and firewall rules apply to them,
and the promise audit still covers TCP. CPU time outside tasks on 24 pinned nodes, alternating, in two series of runs:

| | `uniform`, 40 steps | `drift`, 20 steps |
|---|---|---|
| TCP | 10.4, 10.7% | 8.6, 8.0% |
| Unix sockets with tags | 9.8, 10.4% | 8.2, 8.1% |
| TCP, later commit | 9.9, 11.8, 11.1% | 8.1, 8.6, 9.1% |
| Unix sockets without tags | 10.2, 9.4, 9.8% | 6.5, 7.1, 7.6% |

The socket itself gains only about 0.3 points, less than the stack's share suggested: the wake-ups and both copies remain.
Most of the gain is the tags. None of it applies between machines.

[Shared memory](shared-memory.md) came later. Not built: one tag for both partners would save a quarter of the authentication on
TCP, and needs a second key schedule.

## Wake-ups of the sender

Asio registers a socket for output at its first blocked write, and never unregisters it. TCP signals free space only after
a write has failed, but a Unix socket does so whenever the peer reads. So on a link that had carried replicas, each message
also woke its sender. A blocked write now waits on a duplicate of the descriptor, which is closed afterwards.

Four pinned nodes made 18,400 context switches instead of 22,600 in 20 steps of `drift.toml`, and 13,400 instead of 15,500 on
`steal_storm.toml` (one run each). In lost time the gain is within the noise. Overhead in points, 24 pinned nodes, alternating:

| | `drift`, 25 steps | `steal_storm`, 40 steps | `uniform`, 80 steps |
|---|---|---|---|
| before | 6.6, 5.7, 5.6 | 6.9, 5.6, 5.5 | 8.3, 7.0, 6.4 |
| a duplicate descriptor | 5.8, 5.5, 5.4 | 6.0, 6.0, 5.1 | 7.3, 7.1, 6.5 |
| that, and glibc with huge pages everywhere, no fast bins and a larger thread cache (not adopted: 15 MB more per node) | 5.8, 5.5, 5.2 | 5.6, 5.7, 5.2 | 6.6, 6.6, 6.8 |

## The cost of sequence numbers

The rerouting layer numbers and retains every message between members. The same measurement, before and after the two
commits that added it and the fourth lane:

| | `campaign`, 12 steps | `drift`, 25 steps | `steal_storm`, 40 steps | `uniform`, 80 steps |
|---|---|---|---|---|
| before | 2.3, 2.5, 2.4 | 6.3, 6.6, 6.4 | 6.7, 6.8, 6.3 | 8.6, 8.3, 7.8 |
| after | 2.6, 2.4, 2.5 | 6.7, 6.6, 6.6 | 7.4, 7.1, 7.1 | 7.8, 8.3, 8.0 |

None of its functions reaches 0.02% of core time in a profile of `steal_storm`, so nothing in it was changed.

## Packets per step

Simulated, `campaign.toml` on 64 `slow` nodes, per node and step of 1.33 s, at e53f3b0:

| protocol | messages | packets | KB | share of the core, % |
|---|---|---|---|---|
| storage | 7.6 | 36.1 | 6,586 | 6.5 |
| routing | 36.8 | 35.3 | 291 | 2.4 |
| migration | 5.3 | 26.6 | 1,002 | 2.3 |
| stealing | 16.5 | 19.5 | 131 | 1.3 |
| membership | 9.5 | 9.6 | 1 | 0.6 |
| reductions, telemetry, consensus | 3.7 | 3.7 | 1 | 0.2 |

Half of the cost is the two copies. Migrations take 5 packets each because the burst limiter splits them, which is its
purpose. No protocol has messages whose removal would save a point.
