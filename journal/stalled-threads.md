# Stalled threads on many-core virtual machines

**Problem.** On 12 machines of 8 cores, a step of `blob` (24^2 root patches of 64^2 cells, 2 levels, every step committed) takes 200 to 300 ms for 4 ms of tasks per core. Two to four of the machines lose 20 to 50% of their CPU time
to their hosts.

**Decision.** A pinned worker does not poll for its next job while over 5% of the node's CPU time was stolen in the last half second (`StealMonitor`). Nothing else that was tried gained measurably.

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

**Wrong guesses.**

- *A sleeping core wakes late, so more polling will help.* The opposite holds. The host probably gives the virtual machine a share of its time, which polling spends, and the tunnel's threads then stall too. That was not separated from
  their having to preempt a polling worker.
- *Fewer hand-overs will help.* A cuts the mean time to the write on a stalling machine from 3 to 8 ms to 1 to 3, and the step does not get shorter.
- After the first whole runs I had concluded that polling makes no difference. Their noise hid a quarter of the step.
