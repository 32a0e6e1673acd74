# The latency of an awaited reduction

**Problem.** On 499 one-core machines `solver.toml` took 2,140 ms a step and was 63% idle. The simulator gives 2,090 ms. All figures below are simulated, with one seed.

A temporary log of each node's contribution and result showed where a round of 138 ms goes, on `slow`:

| ms after the root's result | median node | 90th percentile | last node |
|---|---|---|---|
| has the result | 9 | 24 | 49 |
| has contributed to the next round | 72 | 89 | 118 |

The last contribution then took 20 ms to reach the root. So the fan-out, 9 ms, is the smaller part. The larger one is the worst late packet or stalled parent among 500.

## Options

Milliseconds per round on 499 `slow` nodes over 30 rounds, and per step of 22 rounds of 50 us tasks on `fast`:

| option | `slow`, 499 | `fast`, 24 | `fast`, 256 | `fast`, 1,024 |
|---|---|---|---|---|
| radix 16, as before | 138 | 38.7 | 67.3 | 69.8 |
| a cheaper fan-out: radix 8 | | 33.8 | 47.8 | 56.3 |
| a cheaper fan-out: radix 4 | 149 | 32.2 | 44.5 | 52.3 |
| recursive doubling (512 nodes on `slow`) | 150 | | 42.9 | 49.4 |
| duplicate paths: mirrors, radix 16 | 118 | 42.3 | see below | 83.7 |
| mirrors, radix 8 | 119 | | | |
| mirrors, radix 4 | 119 | 33.9 | 49.1 | 57.4 |
| the same, with results to both members of each pair | 118 | | | |

- **Radix 4** gains 17 to 34% where messages are cheap and punctual. On `slow` it loses 8% alone, because every hop is another chance to be late.
- **Mirrors** gain 15% on `slow`, at any radix, and cost 5 to 20% on `fast`. On 32 and 128 `slow` nodes they gain 3% of a step. So the root turns them on by its link estimate
  and the time between results. The parents alone are always sufficient, which makes a disagreement about that flag harmless.
- **Recursive doubling** is 4 to 6% faster than radix 4 on `fast`, and as slow on `slow`: the last node has the result after 75 ms. The prototype carried no loads, needed a power
  of two, and failed when a tile moved during a round, since a contribution cannot follow later. It was not kept.
- **Work that does not need the result** already goes on: the mesh library sends the next halos before it awaits the sum ([mesh-program](mesh-program.md)), and the rest of a
  round depends on the decision. Exempting halos from late packets changed nothing (118.5).
- Sending a packet twice on one connection gains nothing, as TCP keeps the order. Two whole trees, of which the first to finish counts, were rejected on paper: each has its own worst packet.

Over 8 steps with the cold start, `solver.toml` went from 2,090 to 1,809 ms a step: 1.16 times as fast, where the goal was 1.3.

Chosen: radix 4, later [only above 32 nodes](#small-clusters-lose-with-radix-4), and mirrors where they pay. Two reports of one subtree are compared by a count of changes, not by arrival, because either twin may lack a part.

One run of radix 16 with mirrors on 256 `fast` nodes had a commit gap of 0.57 s after its reductions had finished. That was not investigated.

## What remains

With mirrors a round takes 118 ms, of which the median node computes 56. Each of these was removed alone:

| removed | ms per round |
|---|---|
| late halos | 118.5 |
| late loans | 117.6 |
| differences of speed | 117.0 |
| stalls of whole machines | 103.3 |
| loans and moves | 129.1 |

So the rest is mostly the longest stall of any machine in the round, which no route avoids.

## A false exclusion

Two runs of 8 steps with radix 4 excluded 3 and 4 healthy nodes for slow links. My first guess was the new links that carried one direction only, so results now return on every link
of the reports. The same nodes were excluded again. My second guess, messages that wait for their link to open, removed only a part. A log of the minimal round trips then showed links that
carry only heartbeats. Their one message in the other direction was the first view, which had taken 50 to 126 ms during the start, and counted as half of every round trip for 30 s.
`WaitMeter` now ignores the time of a peer's first message. Why the former tree did not show this on the same seed was not found.

## A question for real machines

The model draws each packet's delay independently. If the late packets of real machines share a cause, such as the sender's host, mirrors gain less. Only `solver.toml` on about 500 machines can tell.

## The answer

On 499 one-core virtual machines, whose traffic goes through tunnels and whose speeds differ, 8 steps took these milliseconds each. The runs alternated, and every digest equalled the reference's. The newer build is aa285a6b with the
changes of [scale-limits](scale-limits.md).

| | run 1 | run 2 | run 3 | idle | tasks, ms | other CPU time, ms |
|---|---|---|---|---|---|---|
| d32fc89 | 2,593 | 2,871 | 3,026 | 66 to 70% | 663 to 671 | 108 to 116 |
| radix 4 and mirrors | 2,716 | 2,736 | 2,603 | 65 to 67% | 667 to 673 | 117 to 120 |

That is 1.06 times as fast by the medians, and within the range of d32fc89. So the simulated 1.16 is not confirmed. These machines were slower than those on which d32fc89 took 2,140 ms. In one run, two of them were reported with
tasks 4.2 and 4.7 times as long as the median's, and one was the root. The runs lent 240,000 tasks or more, against 99,000 in the simulation. So the rounds probably waited for slow machines, which no route avoids. The runs were not
traced, and nothing records whether the root turned the mirrors on.

In the simulation, a round after the first step takes about 105 ms: 48 in tasks, 17 for messages and 40 idle. The first step takes 1.7 s longer than its 17 rounds would, for the census and for opening links. Without that, the 8
steps would be 1.3 times as fast as those of d32fc89 with it. Opening links ahead of time was not tried.

## Small clusters lose with radix 4

`solver.toml` on one-worker nodes of one idle machine was slower than at d32fc89: 715 (705 to 720) against 687 (684 to 691) ms a step on 12 nodes, and 783 (780 to 791) against
767 (753 to 768) on 24. `uniform` and `drift` were equal. The cause is the radix. One commit with only `kReductionRadix` changed gave, in 3 alternating runs:

| nodes | radix 4 | radix 16 |
|---|---|---|
| 4 | 743 (742 to 750) | 743 (736 to 753) |
| 12 | 725 (717 to 733) | 697 (689 to 707) |
| 24 | 800 (798 to 804) | 771 (770 to 781) |

The simulator had predicted the opposite for 24 nodes with a network between them.

**So a view of up to 32 slots now uses radix 16.** The slot count decides, not the member count, so that a failure does not replace the whole tree. A flat tree of radix 32 was rejected on paper: it
would open links that the tree of commits does not have, and a degraded leaf of it could be a parent in that tree. Median (range) of 4 alternating runs of 6 steps, with equal digests:

| nodes | d32fc89 | radix 4 | radix by the view |
|---|---|---|---|
| 12 | 714 (705 to 719) | 735 (731 to 750) | 714 (710 to 719) |
| 24 | 760 (749 to 779) | 787 (776 to 794) | 760 (755 to 768) |
| 32 | 747 (742 to 815) | 776 (764 to 799) | 745 (736 to 782) |

32 is the largest size that one machine can measure, not a measured crossover. Between 33 and 498 nodes only the simulator speaks for radix 4.
