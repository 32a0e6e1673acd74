# Stalled threads on many-core virtual machines

**Problem.** On 12 machines of 8 cores, a step of `blob` (24^2 root patches of 64^2 cells, 2 levels, every step committed) takes 200 to 300 ms for 4 ms of tasks per core. Two to four of the machines lose 20 to 50% of their CPU time
to their hosts.

**Decision.** A pinned worker does not poll for its next job while over 5% of the node's CPU time was stolen in the last half second (`StealMonitor`). That shortens a step by a quarter while heavily stalling nodes have work, and
[gains nothing](#with-the-selection-of-late-nodes) once they are [relieved of it](late-nodes.md). Nothing else that was tried gained measurably. Commit f03a7a6d has the other variants and the event recorder.

**Questions for those machines.** Do virtual CPUs stall singly or together, while they run or when they wake? Which hand-over between threads delays a halo, and which remedy shortens a step? One host has neither the stalls nor the
tunnels, which carry these machines' traffic on their own cores. Their speeds vary widely between runs.

## How the cores stall

A small program spun on all 8 cores for 2 s and recorded the gaps in its clock. It then timed wake-ups through a semaphore, and TCP round trips to the next machine.

| | 10 healthy machines | 2 stalling machines |
|---|---|---|
| stolen while all cores spin | up to 1% | 21%, 27% |
| gaps of over 0.3 ms: median; slowest 1% | 0.5 to 1.6 ms; 3 to 9 ms | 2.7, 1.9 ms; 20 ms |
| share of the time with 0, 1, 2, 3, 4 and more cores stalled | 92 to 99% with none | 13, 36, 30, 12, 4, 2%; 11, 26, 27, 18, 8, 6% |
| stolen per core while only 2 spin | under 2% | 10% |
| waking a thread on an idle core: median; slowest 1% | 0.03 to 0.09 ms; up to 1.4 ms | 0.06 ms; 2.7, 1.6 ms |
| round trip of 100 bytes, mean | 1.6 to 2.5 ms between two of them | 3.8 ms |

**Cores stall singly, and the more often the more of them run.** The counts are close to those of independent stalls. A wake-up is cheap on average.

## Where a halo's time goes

A trial build recorded each message at its send, its write, its arrival in the peer's kernel (`SO_TIMESTAMPNS`), its read and its delivery, and each wake-up with its cause. The critical path follows those causes backwards from
random idle workers. Two runs, 4 s of each:

| | share of the critical path | mean per halo, healthy machines, ms | stalling machines |
|---|---|---|---|
| from the write to the peer's kernel, by recipient | 68%, 71% | 2.1 to 4.5 | 12 to 18 |
| from the send to the event loop's write | 11%, 13% | 0.1 to 0.6 | 3 to 8 |
| from the kernel to the event loop's read | 6%, 7% | 0.1 to 0.4 | 3 to 5 |
| jobs | 9%, 4% | | |
| delivery, bookkeeping and locks | 5%, 4% | | |
| waking a worker | 1%, 2% | 0.2 to 0.5 if it sleeps, 0.03 to 0.1 if it polls | 3 to 5; 2 to 4 |
| waiting in a batch | under 1% | 0.05 | |

Two thirds are outside the process. TCP is not the cause: a machine had 0 to 3 retransmission timeouts per run. On a stalling machine, a worker that polls answers hardly sooner than one that sleeps.

## Options

Whole runs differ by a factor of 2, depending on which machines stall and when the health monitor excludes them. So a trial build switched its variant by the wall clock every 1.5 s, on all nodes at once. The figures are ms per step over 10 to 12
such intervals, with standard errors of 5 to 13%. Runs 1 and 2 excluded no node. Run 3 had the health monitor of 3b5c6a5. The first 400 digests of each were compared with the reference's, and equal.

| variant | run 1 | run 2 | run 3 |
|---|---|---|---|
| none | 338 | 287 | 309 |
| **no polling on nodes with over 5% stolen** | | | **223** |
| no polling on any node | 245 | 214 | 229 |
| the same, but the event loop still polls | | | 231 |
| only 2 workers poll, for 30 ms, and are woken first | 269 | | |
| a worker is woken only for 8 queued jobs per awake worker | | 261 | |
| the same, without polling | | 208 | |
| A: the worker that releases the node lock writes to the sockets itself | 327 | | |
| B: A, and polling workers also read the sockets and take jobs for which a stalled worker was woken | 317 | | |
| C: halos leave when all workers are idle, not when one is: 440 batches a second instead of 1,000 | 339 | | 284 |
| B and C | 307 | | |
| C without polling; the same with A | | | 218; 235 |
| workers bound to the node's cores, not to one each | 306 | | |
| copies paced at 30 MB/s per connection | 329 | | |
| A, C, fewer wake-ups, unbound workers and no polling | | 200 | 205 |

A shorter delay of the commits could pass for a higher rate just after a switch. It does not here: intervals without polling took 215 and 221 ms after one with polling, and 200 and 225 ms after one without.

Single whole runs showed no gain from 2 workers instead of 8, or from threads of idle priority that keep all cores awake. A send buffer of 128 KB for copies, which shortens the queue before a halo, took 289 ms against 213.

### With the selection of late nodes

A second set of machines lost up to 34% each, and 2 to 4 of them had no work at any time. All digests equalled the reference's.

| comparison | workers always poll | not over 5% stolen | not over 15% |
|---|---|---|---|
| 33 intervals each of one run, standard error 2% | 123 | 128 | 129 |
| whole runs of 160 steps, in pairs | 99, 121, 108 | 127, 125, 84 | |

**So the rule gains nothing there, and may cost 4%.** It stays for the cases that the selection does not cover: more than a third of the nodes stall, or the selection has yet to react. Never polling is no alternative. In 93 intervals with random
combinations of the variants it lowered the rate by 8%, with a standard error of 5%, and [on a dedicated host](two-plane-engine.md) polling gains 7%. The others changed the rate by -2% (A), +1% (the rest of B), -2% (C), -4% (fewer wake-ups), +2%
(unbound workers on stalling nodes) and +6% (no long polling for locks on those), all within that error or near it.

**Wrong guesses.**

- *A sleeping core wakes late, so more polling will help.* The opposite holds. The host probably gives the virtual machine a share of its time, which polling spends, and the tunnel's threads then stall too. That was not separated from
  their having to preempt a polling worker.
- *Fewer hand-overs will help.* A cuts the mean time to the write on a stalling machine from 3 to 8 ms to 1 to 3, and the step does not get shorter.
- After the first whole runs I had concluded that polling makes no difference. Their noise hid a quarter of the step.

## Where the time goes, before and after

`benchmarks/time_breakdown.py` made these tables from one traced run each, with data directories on the machines' disks. *Before* is 3cc6d3e4, on the first set of machines. *After* is 557e708d, on the second set, and also has the selection of late
nodes and the shorter chain of exchanges. So the columns show how the time divides, and [the next section](#3b5c6a5-against-557e708d) shows the gain. Times are in ms.

| | before | after |
|---|---|---|
| **a step, after the first quarter of 100 and 110 steps** | **286** | **96** |
| with the cold start | 329 | 117 |
| the limit of the cores: the tasks' CPU time over all workers | 3.9 | 2.6 |
| **the limit of the network:** a mean machine's 10.6 and 10.2 MB, at the 294 MB/s that such machines sent on another day | **36** | **35** |

| phase of 11 traced steps | before: 50% | 90% | last | after: 50% | 90% | last |
|---|---|---|---|---|---|---|
| first task begun | -72 | -69 | -65 | -18 | -13 | -13 |
| **jobs finished** | **215** | **237** | **249** | **90** | **97** | **97** |
| last reduction known | 264 | 269 | 277 | 101 | 103 | 103 |
| own records on 3 disks | 290 | 376 | 398 | 150 | 200 | 200 |
| commit known | 416 | 421 | 428 | 218 | 221 | 221 |

Only 9 nodes had work in the second run, so its 90% is the last node.

| single request | before: per node and step | median | slowest 1% | after: per node and step | median | slowest 1% |
|---|---|---|---|---|---|---|
| halo batch, one way | 300 | 3.5 | 42 | 161 | 2.0 | 17 |
| reduction | 3.7 | 32 | 129 | 3.0 | 14 | 58 |
| copy | 2.9 | 62 | 231 | 2.8 | 57 | 128 |
| commit | 0.9 | 119 | 190 | 0.8 | 69 | 128 |

| a mean worker | before: up to the 90% | last node | after: up to the 90% | last node |
|---|---|---|---|---|
| computes tasks | 3.4 | 4.0 | 2.5 | 3.3 |
| is in a job, but in the runtime or off the CPU | 11 | 29 | 6.0 | 10 |
| waits while a reduction is open | 101 | 67 | 35 | 38 |
| waits for halos | 121 | 149 | 54 | 46 |

| the cores, % | before: all | last node | after: all | last node |
|---|---|---|---|---|
| workers, with their polling | 19.6 | 20.2 | 19.6 | 24.0 |
| event loop and link threads | 4.2 | 3.1 | 6.8 | 7.3 |
| the tunnel, and kernel threads | 4.1 | 1.6 | 9.7 | 10.6 |
| disk threads | 0.3 | 0.3 | 0.5 | 0.6 |
| taken by the hypervisor | 11.1 | 48.1 | 4.8 | 4.6 |
| idle | 60.7 | 26.7 | 58.5 | 52.9 |

**Why the last ones were last.** Before, a stalling machine: two of them were last in all 11 steps. After, waiting for others: seven different machines were last, and they lost no more to their hosts than the rest.

## 3b5c6a5 against 557e708d

Alternating runs of 48 to 71 s on the second set of machines, of which 1 to 5 lost 10 to 23% in each run. Every digest equalled the reference's. Ms per step:

| | 3b5c6a5 | 557e708d | speedup |
|---|---|---|---|
| steps 77 to 300 | 222, 178, 196 | 135, 119, 113 | 1.64, 1.50, 1.73 |
| steps 2 to 300 | 238, 199, 184 | 144, 124, 120 | 1.65, 1.60, 1.53 |

**The median step is 1.6 times as fast.** By the comparisons above, the polling rule has no share in that. A step still takes 3.2 to 3.9 times the limit of 35 ms. An earlier count gave 21 MB per machine and step, or a limit of 72 ms, against which
it is 1.6 to 1.9 times. Why the counts differ is not known. The recorded messages add up to about 10 MB.

## What stands in the way

- **The latency of the tunnels.** A message between healthy machines takes a mean of 2 to 3.5 ms under this load, against about 1 ms when idle. Each hop of a step's chain waits for the slowest of many.
- **The copies.** With a commit every 40 steps, a step took 71 ms instead of 108. Data directories in RAM gave 114, so the disks are not the cause. Pacing the copies at 60 MB/s per connection gave 149. These are single runs.
