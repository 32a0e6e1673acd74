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
