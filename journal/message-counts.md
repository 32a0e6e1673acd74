# Fewer messages below the balancer

**Problem.** On one-core virtual machines a message costs both ends 0.7 to 1 ms together. Release 0.1 sent about 80 per node and
step on `campaign.toml`, and the goal was 40.

Simulated, 200 nodes on `slow`, 24 steps of 1.4 s, commit 286bcd0, per node and step. A large message takes several writes.

| | halos | loans | membership | storage | reductions | tile moves | telemetry | other | all | 0.1 |
|---|---|---|---|---|---|---|---|---|---|---|
| messages | 20.6 | 14.6 | 10.8 | 8.2 | 2.2 | 1.9 | 1.0 | 0.9 | 60 | 82 |
| writes | 29.0 | 24.6 | 10.9 | 32.7 | 2.2 | 1.9 | 0.1 | 1.0 | 102 | 123 |

At 5147e5c, over 12 steps, the messages were 10.9, 20.7, 10.4, 8.4, 2.0, 0.7, 1.0 and 2.0, or 56 in all: halos have halved, but earlier requests add 6.

The goal is missed, and most of the gain is that of tiles. What was tried in the transport:

| change | result |
|---|---|
| Telemetry waits for the next message on its tree (`send_within`) | 1.0 writes became 0.1. |
| An acknowledgement of bulk data waits 0.2 s for the replica's answer | On 27 nodes, 0.6 messages became 0.2. |
| Persistent peers replace the voters' dummy heartbeats, and the relay of halo batches is removed | Not measured alone. Connection state and the one relay are now inside the transport. |
| A first burst of 58 KiB instead of 20, since the [burst limiter](slow-links.md) causes many of the extra writes | On 27 real machines `short_steps` took 165 and 168 ms against 168 to 172, and `drift` 500 to 580 against 517 to 527. Not adopted. |
| Halo batches wait 50, 200 or 5,000 times their cost | On 27 machines, 3 runs each: `solver` 1,235, 1,206 and 1,170 ms; `short_steps` 160, 160 and 165; four other workloads within their noise. |
| Heartbeats to one watcher instead of two | Not built. It would save 2.8 messages, or 0.15% of a core, and find two adjacent failures later. |
| Heartbeats that ride on other messages | Not built. Watchers are neighbors by random id, so they rarely get other messages. |

Without the dummy heartbeats, one seed of `BrokenLinkCostsNoEpoch` went a second without a commit. The cause was older: a node
answered a path probe over the broken direct link until it had noticed the stall itself. The origin of a relayed message now
never uses that link.
