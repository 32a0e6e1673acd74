# No loan that leaves a worker of the owner idle

**Problem.** A slab model with one patch of 128 x 1024 cells on each of 8 nodes took up to twice as long with loans as with `--policy none`, and the default
policy was bimodal. Each of its stages has one compute task, so every loan left the owner waiting for two transfers.

**Cause.** A request is served with a first task of up to the gap between the two busy times, divided by the thief's slowdown. The owner's only task fits
whenever the owner's measured slowdown is a little higher, which is noise, and a node without tasks reports none at all. The rule ignored the transfer too.

| option | verdict |
|---|---|
| A higher gain factor for all loans. | Not tried. It would also stop the loans that pay, and a long enough task still passes. |
| Never lend the last task. | Not tried. A degraded owner gains from it, and a node of many workers needs one task for each. |
| **Keep one ready task per idle worker,** unless the thief would return the result, with both transfers, in half of the owner's time. | Chosen. Light visits and borrowed tasks count as the owner's work. `--policy shuffle` ignores the rule. |

**Result.** The slab model, 30 steps, alternating, on a shared machine at a load of about 60. All digests equalled the reference's.

| | ms per step | tasks lent | peak MiB |
|---|---|---|---|
| parent | 101, 97, 120 | 12, 12, 87 | 112, 114, 148 |
| changed | 75, 87, 90 | 0, 0, 0 | 80, 82, 80 |

Simulated with 3 seeds, the step times of the 13 cases of [long-chains.md](long-chains.md) changed by at most 2%; ten of them were compared with d32fc89. The test is
`KeepsTasksThatAnIdleWorkerStartsAtOnce`: the parent lent 34 tasks, of which at most 12 had been waiting.
