# Where the time goes

The main job is `workloads/campaign.toml` with 200 tasks per node and step, and every step committed on 3 disks. The lab has 2,000 nodes. **The largest cluster that was given has 499**
one-core virtual machines with a disk each, and one more for the client; 1,000 were refused. Their traffic goes through tunnels that use the machine's core, and their processors differ.
`benchmarks/time_breakdown.py` made the tables ([method](../docs/reference/benchmarks.md#where-the-time-goes)), at 9f2d8bda. The digests of all runs here equal the reference's.
[Separate machines](separate-machines.md) has the comparisons with d32fc89, the failures and the hard cases.

## `campaign` on 499 machines

One run of 60 steps, of which 16 to 23 were traced.

| | ms per step | how it was counted |
|---|---|---|
| **measured, with the cold start** | **1,232** | From the formed cluster to the last commit. Four other runs took 1,239 to 1,304. |
| **the limit** | **983** | The CPU time of all tasks over 499 cores, with free messages and perfect balance. The run takes **1.25 times** that. |
| the limit with this network and hypervisor | 1,100 | Adds 80 ms for two copies of each record, which are 5.6 of the 6.9 MB that cost the tunnel 99 ms, and the 3.6% that the hypervisor takes. 1.12 times. |

When the machines had finished each phase, in ms. A step has no barrier, so its times count from the last job of the step before. They are means of the 8 steps. The two recoveries are from two other runs.

| phase | 50% | 90% | last | long tail |
|---|---|---|---|---|
| start: process started | 33 | 50 | 177 | 127 |
| start: cluster formed | 566 | 594 | 621 | 28 |
| start: placement benchmark, patches and their census | 928 | 954 | 980 | 26 |
| start: first commit | 2,253 | 2,279 | 2,305 | 26 |
| step: first task begun | 17 | 36 | 89 | 53 |
| **step: jobs finished** | **1,210** | **1,226** | **1,272** | **46** |
| step: reduction known | 1,287 | 1,292 | 1,308 | 17 |
| step: own records on 3 disks, behind the next step | 1,359 | 1,398 | 1,559 | 161 |
| step: commit known, behind the next step | 1,610 | 1,615 | 1,630 | 15 |
| 2 power losses, from the commit before: second epoch begun | 1,925 | 1,953 | 1,984 | 32 |
| the same: recovered | 2,296 | 2,323 | 2,350 | 27 |
| the same: next commit | 2,375 | 2,402 | 2,429 | 28 |
| a rack of 32 killed, from the commit before: third epoch begun | 1,317 | 1,347 | 1,385 | 38 |
| the same: recovered | 2,478 | 2,509 | 2,539 | 31 |
| the same: next commit | 3,406 | 3,434 | 3,465 | 31 |
| exit, from the last commit | 4,482 | 5,756 | 7,912 | 2,156 |

The rows of the start, the recoveries and the exit use the machines' own clocks, which differ by about as much as their tails of 30 ms.

| single request | per node and step | median, ms | slowest 1% | slowest |
|---|---|---|---|---|
| halo batch, one way | 9.6 | 3.1 | 19 | 110 |
| loan, with its tasks | 4.5 | 29 | 625 | 851 |
| reduction, from the node's own contribution | 2 | 83 | 146 | 162 |
| copy, until 3 disks have synced it | 1.9 | 69 | 214 | 821 |
| commit, from the node's own synced records | 1 | 254 | 795 | 877 |

The 1,226 ms up to the 90%, from the trace, and the cores over the whole of those steps, from the kernel's counters:

| the worker | all, ms | share | last 10%, ms | last node, ms |
|---|---|---|---|---|
| computes tasks | 1,011 | 82.5% | 995 | 908 |
| is in a job, but in the runtime or off the CPU | 166 | 13.5% | 194 | 300 |
| waits for the reduction | 34 | 2.7% | 28 | 37 |
| waits for a loan | 3 | 0.3% | 5 | 6 |
| waits for halos or the event loop | 12 | 1.0% | 13 | 21 |
| waits for storage, by the report | 0 | 0% | | |

| the core | all | last 10% | last node |
|---|---|---|---|
| computing: tasks, halo packing, hashing and compression | 81.7% | 80.8% | 74.5% |
| sending and receiving: the event loop | 2.9% | 2.9% | 2.9% |
| sending and receiving: the tunnel, and kernel threads | 7.8% | 8.1% | 9.0% |
| on disk: the disk threads | 0.3% | 0.3% | 0.3% |
| taken by the hypervisor | 3.6% | 4.5% | 10.6% |
| idle | 3.7% | 3.5% | 2.7% |
| time of a fixed loop, ms | 2.2 | 2.3 | 2.3 |

**Why the last ones were last: a stalled machine.** The last node had 100 ms less work than the mean, an ordinary processor and no fault, but the hypervisor took three times the usual share of its core.
Eight different machines were last in the 8 steps. In three of the steps, one or two of its last jobs took 51 to 128 ms instead of 7 or less. An earlier trace showed that in 5 of 8 steps, and its other figures were within
a few percent of these, but for a longer tail of the copies, 318 ms. Nothing can be lent or repeated at that point, because only the owner can apply a result.

## Refined Euler on 16 machines of 8 cores

`nudge_flux_euler` with 160^3 root cells in patches of 16^3, and data directories in RAM. The state has 535 MB. One run of 32 steps, of which 18 to 24 were traced.

| | ms per step | how it was counted |
|---|---|---|
| **measured, with the cold start** | **393** | Three untraced runs of 24 steps took 281 to 313. |
| the limit of the cores | 14 | The CPU time of all tasks over 128 cores. |
| **the limit of the network** | **130** | A machine sends 39 MB per step, and plain TCP between all machines gave the median one 298 MB/s. The run takes **3.0 times** that, and the untraced ones 2.2. At the slowest machine's 127 MB/s it is 306. |

| phase | 50% | 90% | last | long tail |
|---|---|---|---|---|
| start: cluster formed | 268 | 283 | 283 | 0 |
| start: placement benchmark, patches and their census | 550 | 557 | 564 | 7 |
| start: first commit | 693 | 733 | 735 | 2 |
| step: first task begun, before the former step has ended | -162 | -109 | -85 | 25 |
| step: reduction known | 195 | 198 | 205 | 8 |
| **step: jobs finished** | **304** | **379** | **387** | **8** |
| step: own records on 3 disks | 392 | 596 | 1,291 | 695 |
| step: commit known | 1,310 | 1,314 | 1,321 | 8 |
| exit, from the last commit | 2,180 | 2,254 | 2,279 | 26 |

| single request | per node and step | median, ms | slowest 1% | slowest |
|---|---|---|---|---|
| halo batch, one way | 216 | 13 | 82 | 274 |
| reduction | 1 | 252 | 410 | 414 |
| copy | 6.9 | 102 | 415 | 485 |
| commit | 1 | 899 | 1,163 | 1,199 |

No task was lent.

| a mean worker | all, up to the 90%, ms | share | last node, ms | the cores | all | last node |
|---|---|---|---|---|---|---|
| computes tasks | 14 | 4% | 12 | workers, with their polling | 13.0% | 13.1% |
| is in a job, but in the runtime or off the CPU | 33 | 9% | 28 | event loop and link threads | 5.3% | 5.4% |
| waits while the reduction is open | 206 | 54% | 126 | the tunnel, and kernel threads | 8.1% | 7.5% |
| waits for halos | 127 | 33% | 221 | disk threads | 1.0% | 0.8% |
| | | | | taken by the hypervisor | 10.0% | 6.6% |
| | | | | idle | 62.6% | 66.5% |

**Why the last ones were last: waiting for others.** They had no more work, and waited 94 ms longer for halos. On another set of 16 machines it was **a slower machine**: three of them were last in all 7 steps, and the hypervisor took
42% of their cores, against a mean of 14%. The balancer had already left them a third fewer bytes to send.

## Uniform Euler on 499 machines

This is the case furthest from its limit: 400^3 cells, or 31 patches per core. In 5 traced steps of 351 ms, the tasks took 26. A core spent 17% in the worker, 38% on its 7 MB of halos and copies, and 37% idle.
Half of the machines had finished after 156 ms, 90% after 209 and the last after 351, so **the long tail is 41% of the step**. The hypervisor took 24% of the last machine's core, against a mean of 7%, and one machine was last in 3 of the 5 steps.

## What stands in the way

`campaign` and `burst` take less than twice the time of their tasks, and `drift`, `steal_storm` and `uniform` 2.05 times. `solver` takes 2.4 times, and the real kernels far more. The losses, the largest first:

| loss | the measurement | what would remove it |
|---|---|---|
| The CPU time of bytes | `campaign`: 10.7% of a core. Euler on 499 machines: 125 ms a step, or 4.6 times its tasks. Copies are 80% and 74% of the bytes, and compression already saves 16% and 75% of them. | A network that does not run on the cores. Two thirds of the cost are outside the process. Within Nudge only `--commit-interval`, which saved a quarter on 16 machines. |
| The longest stall of any machine, at each reduction | The tails above. In 11 s of `campaign`, jobs stalled 173 times for over 50 ms, on 81 machines. Two machines had 50 of these stalls. | Excluding the worst machines. Replaying the stalls of that trace, chosen on its first half and counted on its second, the longest stall per 100 ms falls from 77 ms to 56 without 2 machines, 47 without 10, and 41 without 20 or 40. So at most half can go. The health monitor excluded some in runs with short steps, but a machine that loses a quarter of its time is below its threshold. |
| A node sends its copies before it contributes to the next reduction | Euler computes its timestep first. On one core, the median node contributed 17 ms after its last job of the former step, and the last node up to 89 ms after. | See below. |
| The exit | 2.2 s of waits for the clients and the log. With a client and 499 machines, 3 to 6 s more: every node opens a link to the few that serve it, and hundreds warn that the link does not open. | Asking for those sessions through the tree. It costs each job once, so it was left. |

**Tried: sending the copies later.** A trial build started the flush of a finished step from a timer. Euler on 499 machines, 30 steps, three alternating runs each:

| delay | ms per step | contribution after the last job: median node; last node |
|---|---|---|
| none | 384 (341 to 433) | 17 ms; 2 to 89 ms |
| 4 ms | 347 (341 to 356) | |
| 20 ms | 352 (345 to 358) | 1 ms; 0 to 2 ms |

The trace confirms the mechanism, and the medians gain 9%. But the best runs are equal, and the two traced runs of 60 steps took 359 ms without the delay and 431 with it, so the gain is not established. A fixed delay would also add to every commit on a fast
network. It was not kept. The right rule would hold the flush only until the node's open contribution has left.

**Wrong guesses.**

- The slowest 1% of the halos of a run with 60 ms steps took 230 ms, which looked like TCP's retransmission timeout. All were in one step, on links that it opened. One machine's counters had 240 timeouts in 7 million segments, and 217 repeated SYNs.
- The first traces showed that tree parents contributed last, by 200 ms. That was a fault of the trace: each report of a child restarted the parent's event. `test_reduction_of_a_tree_parent_begins_with_its_own_contribution` covers it.
