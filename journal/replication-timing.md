# When a step's copies are sent

**Problem.** On real 1-core machines `campaign.toml` lost 18% at 16 nodes, 22% at 64 and 32 to 37% at 300, and the growth
was all idle time: 3%, 5% and 18%. The simulator showed 2 to 4% idle at 300.

## Wrong guesses

| guess | test, 300 machines | result |
|---|---|---|
| First contact with a peer is slow (measured: 30 ms median, 70 ms at most, against 2.4 ms warm) | a background process kept every pair warm | idle 16.2% against 19.0%, and more overhead: not the main cause |
| The host pauses machines | a 6 s spin on each machine, recording gaps | 3 gaps of 10 to 15 ms on 300 machines |
| Processor speeds differ | the simulator with a speed ratio of 2 | idle 3.7% against 2.4% |

## Finding it

A temporary build logged, on 100 machines, each message's one-way delay, each plan and each node's finish time. Two things
showed on the node that finished last:

1. In the last 150 ms of a step, messages and plans were 60 to 100 ms late. Nodes that had finished sent their records at
   once, and receiving 3.4 MB twice costs about 70 ms of a core there. It landed unpredictably on brokers and on nodes
   that still had tasks, after the last round that could have corrected for it.
2. About 3 migrations a step arrived 200 to 250 ms late, and nothing else did unless it was queued behind one. The
   machines' network is a tunnel over TCP, whose counters showed 152 retransmission timeouts in 16 steps. One such
   stall in the last 200 ms of a step holds up every node, and the chance of one grows with the cluster.

## Options

100 machines, 14 steps, one run each.

| change | lost | idle |
|---|---|---|
| none (16 steps, three runs) | 28.5, 26.6, 26.5% | 13.7, 11.9, 12.5% |
| a larger receive buffer, through `SO_RCVLOWAT` | 27.7% | 13.7% |
| that, Reno instead of BBR, and batches of 0.5 MB throughout the step | 27.3% | 10.0% |
| that buffer, Reno, and copies sent after the step's reductions | 24.1% | 9.5% |
| a fixed 2 MB receive buffer, and copies sent after the step's reductions | 23.1% | 8.6% |

**Chosen:** copies are sent after the step's persistent reductions are known, unless more than 8 MB has accumulated. The
CPU time then falls at the start of the next step, where the rounds see it. It also halves the completion reports. The
socket options did not remove the 200 ms stalls, and were not adopted.

The last two rows also raised the size at which a batch is sent early from 2 to 16 MB. The adopted combination, without
socket options and with 8 MB, has not been run on real machines.

The cost is that idle time at the end of a step no longer does the copying. Simulated, 24 nodes, before and after:

| | `campaign` | `drift` | `steal_storm` | `uniform` |
|---|---|---|---|---|
| `fast` | 1.67, 1.66% | 5.35, 5.29% | 5.56, 6.25% | 7.01, 6.96% |
| `slow` | 16.0, 15.3% | 38.4, 39.5% | | |

The cause of the stalls, and a remedy, were found later: see [slow links](slow-links.md). The alternative would take running a migrated patch on both nodes and keeping the first
result, which the one-holder rule for tokens does not allow today.

## Copies in the idle time

The rule above left the wait for the reduction unused: 65 to 95 ms a step on `slow`, where the copies take 90 ms of CPU
time. The harm had come from copies that landed on a busy node. So a replica now tells its writers when it has finished
the step, and a writer sends as soon as it and both replicas have (`IdleFlusher`). That costs two small messages per node and step.

A prototype in which the simulated nodes read each other's state came first, to see whether the messages were worth
writing. Simulated, 200 nodes, one seed, lost time in percent:

| | without | with |
|---|---|---|
| Prototype: `campaign`, `slow`, 8 steps | 32.9 | 30.4 |
| `campaign`, `medium` | 10.9 | 10.3 |
| `drift`, `fast` | 12.1 | 12.1 |
| `steal_storm`, `fast`, 10 steps | 15.2 | 14.5 |
| With messages, at a later commit: `campaign`, `slow` | 31.2 | 28.8 |
| The same on 260 nodes, which open links slowly, 12 steps | 31.1 | 30.9 |

From step 4 on, the last two rows' steps went from 1,307 to 1,264 ms and from 1,380 to 1,346 ms.

The real gain is smaller. Four clusters of 64 machines ran `campaign.toml` both ways, two in each order:

| | first run | second run |
|---|---|---|
| without | 22.0, 21.7 | 20.6, 19.7 |
| with | 21.9, 21.3 | 19.8, 19.2 |

That is about 0.4 points. Reported idle time rose from 5.1 to 7.2%: a worker counts as idle while the event loop copies.
Why the real gain is a sixth of the simulated one was not examined. The copies may delay the reduction's messages.

## One rule

The idle-time copies were removed again: they gained 0.4 points for two of storage's seven messages per node and step, and a second rule. So was the
exception that steps over 150 ms are never grouped, which assumed 1.5 ms a flush, where separate machines pay 1 ms for each message. A group is now sent when it
is full, by steps, time or bytes. The effect of these two removals was not measured by itself.

## What a copy costs

A probe on 12 one-core machines sent 3.3 MB to each of two partners every 300 ms, beside a spinning thread. That thread lost 80 to 130 ms more than without traffic, about 15 ns per
copied byte, in every variant: writes of 256 KB, 1 MB or 3 MB; with and without `TCP_NOTSENT_LOWAT`, `MSG_MORE`, `SO_RCVLOWAT` or quick acknowledgements; delayed reads; `SCHED_BATCH`;
one partner after the other. Three synced direct writes of that size were within the noise of 10 ms. The slowest machine needed 190 to 240 ms to receive its copies, and the fastest about 70.

So the roofline of a commit is 30 ns per stored byte, and up to twice that where one slow link holds up a light kernel. The tunnel and the hypervisor take most of it. On `uniform.toml` the node's
own threads took 10 ms a step for 1.1 MB: in a profile, 4 in socket calls, 2.3 in authentication, and 2.7 on the disk thread. Copying small chunks into one aligned buffer, in place of the
disk's staging copy, changed the step time by less than the noise. [Compression](compression.md) is the one lever left.

## Idle time again

On 200 machines, most nodes waited 70 ms or more at each reduction, and the copies left only after it. Five schedules were built. Milliseconds per step of `drift.toml`, each against the present rule in the same batch:

| schedule | machines | present rule | with it |
|---|---|---|---|
| 40 ms after the reduction | 12 | 502, 501 | 503, 510 |
| fragments of 270 KB, paced to half of the core | 12 | 502, 501 | 521, 523 |
| the same, and early whenever the writer is idle | 12 | 502, 501 | 510, 516 |
| early while both ends are idle, one fragment per reply (commit 5e19ee9) | 12 | 522, 520 | 508, 508 |
| | 27 | 459, 459, 474 | 456, 456, 475 |
| | 200 | 503 | 533 |
| | 128, simulated | 560 | 531 |
| the same, and due copies wait up to a step for idle time | 27 | 459, 459, 474 | 462, 462, 475 |

`turbulence_3d`, `solver` and uniform Euler gained nothing beyond the noise either. The copies did move: on 200 machines overhead fell from 28 to 18%, and idle time rose from 17 to 31%.
Our explanation is that the last node is never idle, so it still pays in full in the next step, and is then the last again. Idle time is free only if the plan of loans counts each node's unsent copies. That was not built, and the code was removed.

## Every step against only the last

This table gives milliseconds per step with every step committed, and with only the last (`--commit-interval 1000`). The
prototype sends and syncs the same states without compression, hashes, authentication or a log, and its second figure
has no copies at all. The journal has [the lower bound](#what-a-copy-costs).

| workload | machines | steps | commit | every step | only the last | difference | prototype |
|---|---|---|---|---|---|---|---|
| `uniform` | 12 | 50 | 26e287c | 180 (180 to 182) | 143 (141 to 148) | 37 | 171 - 137 = 34 |
| `drift` | 12 | 20 | 2439961 | 501 (494 to 508) | 398 (391 to 399) | 103 | 475 - 362 = 113 |
| `turbulence_3d` | 12 | 8 | 26e287c | 1,453 (1,443 to 1,457) | 1,332 (1,291 to 1,356) | 121 | 1,360 - 1,183 = 177 |
| refined Euler | 27 | 20 | 2439961 | 522 (518 to 568) | 309 (308 to 309) | 213 | |
| `uniform`, 24 pinned nodes | 1 | 100 | before 321335c | 109.5 (109.5 to 109.7) | 105.2 (104.4 to 105.5) | 4.3 | |
| `campaign`, 24 pinned nodes | 1 | 10 | before 321335c | 888 (887 to 888) | 882 (881 to 883) | 6 | |

Nudge's differences understate the cost a little, because a run with one commit pays for that one, and spills its
messages.
