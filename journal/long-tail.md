# The long tail on separate machines

A phase ends when its last node has finished. On about 500 virtual machines, 3b5c6a5 spent up to half of a step of `solver.toml` or Euler waiting for a few of them. This page has the measurements
before and after the work on that, and names the entries of its parts.

## Questions that one host cannot answer

1. How long, how frequent and how persistent are the stalls of about 500 virtual machines, and do they depend on the machine's own load? The tail is a maximum over all machines, so it needs the full size.
2. Where does the time of `solver.toml`, Euler and `campaign.toml` go before and after the changes, and what does each change gain against 3b5c6a5 on the same machines?
3. What do the order of copies and halos, the tree's radix, its mirrors and the planner's rules gain there, each by itself?

## Method

Three sets of 499 one-core virtual machines, called A, B and C, each with one more for the client. 500 is the largest size that is available. The traffic goes through tunnels on the machines' own cores. Every run has `--pin --keep-last 2`
and commits every step on 3 disks. Euler is `nudge_flux_euler` with `cells = 400` and `patch_cells = 16`: 31,250 patches, and 10 MB per node. Its records compress less as the flow develops, so only runs of equal length compare.
Times are milliseconds per step after the first quarter of a run. `benchmarks/time_breakdown.py` made the tables. The digests of every run equal the reference's, but for one run with a single commit, which was not compared.

**The sets differ by more than most changes gain,** and a set changes within minutes: `solver.toml` took 1,420 to 1,550 on A, 1,610 to 2,030 on B, and 2,578 on an earlier set. Only alternating runs compare.

## Before

3cc6d3e4 on set A, one traced run each. It has the scheduling of 3b5c6a5, which took 1,434 for `solver.toml` and 314 for 50 steps of Euler there.

| | `campaign` | `solver` | Euler |
|---|---|---|---|
| steps | 22 | 30 | 90 |
| **a step** | **1,336** | **1,553** | **365** |
| tasks, over all cores | 938 | 690 | 27 |
| **the limit:** the share of the cores that was not idle, times the step | 1,296 | 1,216 | 210 |
| a step over the limit | 1.03 | 1.28 | 1.74 |
| a phase, from one reduction's result to the next | a step | one of about 13 rounds | a step |
| half of the machines have finished it | 1,183 | 71 | 208 |
| 90% have | 1,199 | 77 | 266 |
| the last has | 1,232 | 106 | 389 |
| the next phase begins | 1,246 | 114 | 420 |
| phases traced | 3 | 20 | 5, two of them delayed by an epoch |
| up to the 90% of a step, a worker computes tasks | 83% | 50% | 8% |
| is in a job, but in the runtime or off the CPU | 13% | 11% | 20% |
| waits while a reduction is open | 3% | 37% | 41% |
| waits for halos, loans or the event loop | 1% | 3% | 31% |
| a core is in the workers, with their polling | 83% | 51% | 14% |
| sends and receives: the event loop, the tunnel and kernel threads | 11% | 26% | 38% |
| is in the disk threads | 0.3% | 0.1% | 0.6% |
| is stolen | 3% | 1% | 5% |
| idles | 3% | 22% | 42% |
| one halo batch: median, slowest 1% | 2.9, 51 | 2.1, 13 | 4.6, 57 |
| one loan | 26, 568 | 7.7, 81 | none |
| one copy, until 3 disks have it | 57, 120 | 22, 40 | 55, 128 |

The limit is generous: it counts polling, stolen time and every message as necessary. Tracing adds to it too.

**Why the last ones were last: a machine that its host stalls.** In the long rounds of `solver.toml`, the last node needed 70 to 140 ms for 10 to 22 ms of tasks, or waited for a loan. One machine was last in 4 of the 20 rounds.
In Euler the last machines had no more tasks than the others, and lost 20% of their core against a mean of 5%.

## The stalls

A real-time thread on each machine recorded how late its timer of 4 ms was.

| load | stolen share: median, 90%, 99%, worst | stalls per second in the cluster: over 10 ms, 20, 50 |
|---|---|---|
| none | 0.1, 0.9, 5.5, 9% | 2.5, 0.3, 0 |
| a busy loop | 0.1, 0.3, 3.2, 25% | 7, 2.3, 1.4 |
| `solver.toml` | 0.6, 1.9, 16, 42% | 74, 12, 0.6 |
| `campaign.toml` | 3.1, 4.4, 11, 20% | 338, 54, 2.5 |
| Euler | 5.3, 7.4, 22, 43% | 1,141, 334, 0.7 |
| Euler with one commit at the end | 1.3, 3.1, 21, 32% | 234, 49, 0.4 |

- **Most stalls are short.** A bad machine loses its time in dense bursts of 3 to 20 ms, so what counts is its stalled share within one phase.
- **The run causes most of them.** A busy loop loses nearly nothing, and a busy node that also sends and writes loses 3 to 5% on every machine. That fits a CPU quota that counts the hypervisor's work for the machine's I/O, which could
  not be checked from inside. So an idle machine looks healthier than it will be, and a design that adds traffic adds stalls.
- **Only a part can be excluded.** In `solver.toml`, the longest stall per 100 ms falls from 22 ms to 15 without the 20 machines that were worst in the preceding 27 s, and to 11 without 160. In Euler it falls from 32 to 30 and 28.

## The parts

| design | entry | its own gain |
|---|---|---|
| Stalls in the simulator | [simulated-stalls](simulated-stalls.md) | It reproduces the rounds of `solver.toml`. |
| Spread: late nodes get no work | [late-nodes](late-nodes.md) | Switched off and on in one build on set C: `solver.toml` 2,091 and 2,778 against 1,800 and 2,473, and Euler 479 against 396. |
| Move: their tiles and roles go elsewhere, mostly without an epoch | [late-node-handover](late-node-handover.md) | Simulated: 9 to 13% for each of its two rules. |
| Repeat: backups, takeovers and shadows | [repeated-work](repeated-work.md) | None, simulated. Not kept. |
| Coordinate less: halos and copies wait for a contribution | [work-before-a-reduction](work-before-a-reduction.md) | 9 to 16% for Euler. |
| Coordinate less: fewer exchanges in a solve | [exchange-chain](exchange-chain.md) | One hop of 18. A flat tree lost on many nodes. |
| A stalled thread on a many-core node | [stalled-threads](stalled-threads.md) | 25% while a stalling node has work, and none once it has none. |

Two changes of the reduction tree gained nothing certain for `solver.toml`. Mirrors, switched at each step on set B, gave rounds of 163 ms with them and 162 without, and at radix 8 164 and 151, with standard errors of 7 to 9. On set C, radix 8
with mirrors in every other step took 1,963 and 2,274 ms a step, against 1,800 and 2,473 with radix 4.

## 3b5c6a5 against a2184af3

Alternating runs on set C. Its hosts stalled more than those of A and B: under `solver.toml`, the median machine lost 4% of its core, a tenth of them over 18%, and the worst 49%.

| case | steps | 3b5c6a5 | a2184af3 | speedup of the medians | the same with the cold start |
|---|---|---|---|---|---|
| `solver.toml` | 18 | 2,723, 2,752, 3,162 | 2,566, 2,241, 2,001 | 1.23 | 1.19 |
| Euler | 80 | 595, 454, 608 | 295, 323, 423 | 1.84 | 1.69 |
| `campaign.toml` | 14 | 1,157, 1,235, 1,498 | 1,206, 1,301, 1,304 | 0.95 | 1.00 |
| `campaign.toml` | 24 | 1,216, 1,233, 1,252 | 1,327, 1,262, 1,228 | 0.98 | 1.00 |

The goal was 1.5 for the first two, and no loss for the main job.

- **Euler meets it,** with gains of 1.4 to 2.0 in the three pairs. A nearly equal build gained only 1.19 in one earlier pair of 70 steps on the same machines (470 against 396), so the figure is uncertain.
- **`solver.toml` misses it,** with 1.06 to 1.58 in the pairs. One pair of the earlier build gave 1.23 (2,214 against 1,800).
- **`campaign.toml` may be 2 to 5% slower** after its first steps. It lost 4 of 6 pairs, and the ranges overlap. In its traced run, the selection took the work of 21 nodes, and expected 571 ms of each 1,170 to be a wait for stalls. The whole run idled for 18%,
  so it probably judged by the cold start. [It did](bugs/health/cold-start-makes-nodes-late.md).

The final build was not timed on a calm set. There 3b5c6a5 is already within 1.3 times the limit for `solver.toml`, so little can be gained.

## After

a2184af3 on set C, one traced run each. The set differs from that of the first table, so these columns show how the time divides, and not the gain.

| | `campaign` | `solver` | Euler |
|---|---|---|---|
| steps | 18 | 18 | 80 |
| **a step** | **1,336** | **2,469** | **355** |
| late nodes | 21 | 22 to 109 | 38 to 82 |
| tasks, over all cores | 882 | 666 | 26 |
| **the limit,** as above | 1,250 | 1,244 | 223 |
| a step over the limit | 1.07 | 2.0 | 1.6 |
| half of the machines have finished a phase | 1,250 | 92 | 121 |
| 90% have | 1,268 | 104 | 175 |
| the last has | 1,349 | 195 | 289 |
| the next phase begins | 1,336 | 209 | 310 |
| phases traced | 3 | 7 | 5 |
| up to the 90% of a step, a worker computes tasks | 75% | 16% | 12% |
| is in a job, but in the runtime or off the CPU | 17% | 6% | 19% |
| waits while a reduction is open | 3% | 60% | 27% |
| waits for halos, loans or the event loop, or has no patch | 5% | 18% | 42% |
| a core is in the workers, with their polling | 74% | 21% | 16% |
| sends and receives | 14% | 20% | 37% |
| is in the disk threads | 0.2% | 0.1% | 0.7% |
| is stolen | 5% | 9% | 9% |
| idles | 6% | 50% | 37% |
| one halo batch: median, slowest 1% | 2.8, 17 | 2.6, 28 | 6.3, 36 |
| one loan | 33, 656 | 11, 93 | none |
| one copy | 60, 221 | 31, 181 | 59, 220 |

The traced steps of `solver.toml` were slower than its mean, at 3.0 to 3.4 s. For `campaign.toml`, the next phase is the median node's knowledge of the reduction, which the last job need not precede.

**Why the last ones were last: still a stalling machine, but each time another.** Six different machines were last in the 7 rounds of `solver.toml`, and needed 67 to 181 ms for 3 to 31 ms of tasks. In Euler they had a fifth more tasks than the
median, and lost 21% of their core.

## What stands in the way

| loss | the measurement | what would remove it |
|---|---|---|
| Too many machines stall, and the set changes | With a fifth of the machines relieved, the tail of a round of `solver.toml` is still 91 ms. Each further one costs its capacity: the median node's tasks per round have grown from 56 to 67 ms. Even an oracle's exclusion gains [10% in the simulator](repeated-work.md). | Computing everything twice, which costs more than the tail. So hosts that do not overcommit. |
| A round's floor | On the calm set the shortest round took 89 ms, for 56 ms of tasks: 5 for the result to spread, 10 for messages, 13 until the last node, and 5 for the way up. | Fewer rounds, which only the application can choose. |
| The CPU time of bytes | Euler's tasks take 26 ms, and its 7.5 MB of halos and copies about 130. | A network that does not run on the cores. Compression is [near its limit](compression.md). |
| Fragments of tiles | After 40 steps of Euler on set A, moves had raised a node's halo peers from 10 to 21, and the remote halos from 31 to 42%. | [Stricter rules for moves](late-node-handover.md) gained nothing measurable. Boxes in place of ranges of ids were not tried. |
| A late node's handover | The traced step of `solver.toml` spent 18% without an open reduction or a job, against 3% before. Idle late nodes are part of that. | It was not traced further. |

## After the fixes of the selection

### Questions that one host cannot answer

1. Is `campaign.toml` on 499 machines still slower than at 3b5c6a5 once the selection ignores the cold start, and do Euler and `solver.toml` keep their gains? The tail is a maximum over all machines.
2. Do the faults that 3b5c6a5 survived there still leave the reference's digests, after the changes to recovery and balancing?
3. After a fifth of the machines is lost for good, how soon does the recomputation begin, how many epochs does that take, and how fast is it? The storm of evictions needed the slow connection setup of separate machines.

A fourth set, D, of 499 machines ran 0a1aede5, with the method above and in racks of 32. Its worst machines stalled for up to 64% of the time. All 17 runs are listed, but for a first one of 6 steps. Every digest of
each equals the reference's, in order and without gaps.

### Speed

In the order of the runs, each of 3b5c6a5 before its partner.

| case | steps | 3b5c6a5 | 0a1aede5 | speedup | late nodes |
|---|---|---|---|---|---|
| `campaign.toml` | 24 | 1,324, 1,284, 1,281 | 1,292, 1,277, 1,281 | 1.00 | 6, 0, 15 |
| the same from step 1 | | 1,277, 1,246, 1,230 | 1,245, 1,229, **1,257** | 1.00 | |
| Euler | 80 | 604, 569 | 404, 367 | 1.52 | 32 to 66 |
| `solver.toml` | 18 | 2,245 | 1,642 | 1.37 | 32 to 60 |

`campaign.toml` is no longer slower. But the build before the fix did not run on this set, so the simulation is the only direct comparison. **The start still counts in part:** of its 7 runs, 3 made 6 to 15 nodes late within the first 5 steps, where the nodes seemed to wait for 20 to 34% of a phase.
The run of 170 steps had no late node before its partition.

### Faults

One run of `campaign.toml`, of 170 steps. A node's own script killed or stopped it at a fixed time. The earlier column is of other machines, and of separate runs.

| fault | longest commit gap | at 3b5c6a5 | ms a step afterwards |
|---|---|---|---|
| 2 nodes are killed 1 s apart, for good | 1.8 s | 1.0 s, with Euler | 1,216, with the fault |
| the rack of the root and of 3 of the 18 join addresses is killed, and returns empty after 15 s | 3.5 s | 7.6 s | 1,235 |
| 6 kills, 6 emptied disks and 6 pauses of 2 to 7 s, one every 4 s | 3.3 s | 3.5 s | 1,476 meanwhile, then 1,264 |
| a partition of 250 and 249 machines for 20 s | 17.8 s, then 5.0 s | 15 s | 1,370 |

It took 35 epochs. Outside the partition, only the killed and the paused nodes were evicted. **One node [crashed](bugs/transport/crash-in-pthread-detach.md) at the end of the run,** after the last commit.

### A fifth of the machines

Each node was killed if a hash of its index and of the run's name was divisible by 5, all at the same time, 32 s after the start. So their peers saw resets, and not silence. `--recompute-after 5`.
Run 3 also has the first fix of [the announced calls](bugs/health/announced-calls-look-like-stalls.md).

| | run 1 | run 2 | run 3 | 3b5c6a5 | goal |
|---|---|---|---|---|---|
| machines lost | 92 | 80 | 100 | | |
| records without a copy | 279 | none | 714 | | |
| from the loss to the first recomputed step | 16.0 s | | 15.3 s | over 105 s; about 40 s | 25 s |
| epochs from the loss to the end of the recomputation | 3 | 2, for the loss | 4 | 188; 42 | 10 |
| healthy nodes evicted | 0 | 0 | 0 | many | 0 |
| a recomputed step, of steps 2 to 22 | 1,412 | | 1,415 | | |
| over those steps on 499 machines, divided by the survivors' share | 0.92 | | 0.91 | 3 | 1.2 |
| a step well after it | 1,466 | 1,530 | 1,519 | | |
| from the loss to the next new commit | 56 s | 3.6 s between commits | 57 s | | |
| epochs for slow nodes in the rest of the run | 6 | | 2 | | |

The three goals are met. The ratio is the same against the 1,530 ms of run 2.

**The steps after the recomputation are slow.** The commits of 7 steps were 2.8 to 7.7 s apart, and the last recomputed step waited too. That loses about 35 s, as much as the recomputation itself takes. Every call of those steps waits for a witness,
since [a fatal task may have caused the loss](bugs/recovery/recomputation-forgot-fatal-task.md). That cost remains.
