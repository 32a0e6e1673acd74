# Figures between releases 0.1 and 0.2

The performance page had these figures until release 0.2 replaced them. Most precede commit d32fc89, and so the present engine, commit pipeline and recovery. "Now" is the commit that
each section names. Unless stated, a figure is the median and range of 3 alternating runs, with every step committed on 3 nodes.

## Separate machines

Each node is a 1-core virtual machine with its own disk, and runs `nudge node WORKLOAD --nodes N --keep-last 2`. The
network is a tunnel with a round trip of 2 ms. A small message costs about 1 ms of core time and a byte 15 ns, both ends
together. Processors differ by up to 2x, and step times vary by 20% with the hour. Times are milliseconds per step, the
cold start included.

The first table is of 200 machines at commit 9ef84c0. The geometric mean of the speedups over release 0.1 is 1.43x, or
1.40x without `light_kernel`, against targets of 1.7x and 1.5x. The last column is a [prototype](loans.md)
that sends and syncs the same bytes but has no fault tolerance or cold start. It reaches 1.48x.

| workload | steps | task time | release 0.1 | now | speedup | prototype |
|---|---|---|---|---|---|---|
| `burst` | 12 | 684 | 3,938 (2,899 to 4,707) | 1,301 (1,264 to 1,310) | 3.03x | 1,270 (1,245 to 1,272) |
| `light_kernel`, `--commit-interval 50` | 50 | 164 | 830 (768 to 892) | 481 (464 to 516) | 1.73x | 483 (450 to 493) |
| `steal_storm` | 30 | 151 | 439 (422 to 461) | 267 (265 to 274) | 1.64x | 245 (242 to 246) |
| `uniform` | 50 | 113 | 273 (261 to 329) | 194 (192 to 200) | 1.41x | 175 (171 to 179) |
| `turbulence_3d` | 10 | 715 | 1,724 (1,447 to 1,855) | 1,294 (1,275 to 1,294) | 1.33x | 1,281 (1,258 to 1,332) |
| `drift` | 30 | 272 | 619 (615 to 635) | 470 (461 to 483) | 1.32x | 460 (449 to 462) |
| `solver` | 8 | 692 | 1,441 (1,426 to 1,495) | 1,292 (1,290 to 1,319) | 1.12x | 1,309 (1,253 to 1,334) |
| `short_steps` | 60 | 95 | 175 (172 to 176) | 164 (163 to 169) | 1.07x | 152 (146 to 157) |
| `campaign` | 24 | 1,020 | 1,363 (1,321 to 1,375) | 1,334 (1,300 to 1,340) | 1.02x | 1,361 (1,316 to 1,372) |

Release 0.1 has two runs of `light_kernel`: its third failed to form the cluster in time. In one more run of each
workload, on 199 machines at 5147e5c, the last digest equalled the reference's. Overhead, which includes messages,
copies and the hosts' own load, is 14 to 37% of the core time. Waiting for reductions is 20 to 31% on `steal_storm`,
`light_kernel` and `solver`. `campaign` sends 56 messages per node and step in the simulator, against a target of 40.

The second table is of 27 machines, or 64 for `edge`, at commit 5147e5c. Euler is `nudge_euler` with `refined = true`,
`cells = 96` and `patch_cells = 16`, and the stiff case is `nudge_flux_euler` with `stiff = true` too. The roofline is a
lower bound that was estimated for release 0.1's kernels and uncompressed halos.
[The journal](tile-placement.md#targets-missed) explains why the stiff case misses its target of twice the
rate of `barrier`.

| | steps | `--commit-interval` | default | `barrier` | release 0.1 | roofline |
|---|---|---|---|---|---|---|
| Euler | 20 | 1 | 468 (455 to 499) | | 3,598 (2,897 to 3,981) | 500 |
| the same, on other machines | 20 | 1 | 503 (487 to 507) | 544 (526 to 552) | | 500 |
| Euler | 40 | 40 | 247 (222 to 252) | | 979 (861 to 1,354) | 250 |
| stiff | 40 | 40 | 361 (359 to 396) | 486 (459 to 499) | | |
| `heavy_patch` | 30 | 1 | 894 (874 to 936) | | 1,159 (1,006 to 1,281) | |
| `edge`, with its `cluster.toml` | 60 | 1 | 356 (351 to 359) | 397 (392 to 416) | | |

So `edge` makes 10,100 steps per hour against 9,100. In traces of an earlier commit, tasks take 10% of its step, the
runtime 16%, waits for halos and solver messages 46%, and the wait for the timestep 26%. When 2 of the machines lost
power at step 17, a step took 362 ms, and all 60 digests equalled the reference's.
[The journal](edge-example.md#on-separate-machines) has the traces.

On 32 machines, losing 2 nodes 0 to 5 s apart costs `campaign` 0.8 to 2.5 s in all, where d32fc89 lost 16 to 23 s unless
they failed together. These are [single alternating runs](suspect-calls.md). On 499 machines, `solver` is
[as fast as at d32fc89](scale-limits.md) within the noise.

## One machine

This table gives the lost time in percent of `nudge run --nodes 24 --pin --keep-last 2` at commit 919165d, on an idle
virtual machine with 32 AMD EPYC cores and one disk. The MPI code stores nothing, and was measured separately.

| workload | steps | now | release 0.1 | `mpi-cyclic` |
|---|---|---|---|---|
| `campaign` | 20 | 3.9 (3.9 to 4.5) | 2.8 (2.7 to 3.8) | |
| `drift` | 40 | 7.9 (7.7 to 8.9) | 7.4 (6.7 to 8.8) | 22.4 (22.4 to 22.6) |
| `steal_storm` | 60 | 9.2 (9.1 to 10.2) | 9.0 (7.4 to 13.2) | 29.0 (29.0 to 29.1) |
| `uniform` | 100 | 9.0 (8.9 to 9.9) | 9.4 (8.5 to 13.3) | 1.9 (1.4 to 3.0) |

So release 0.1 makes 0.5 to 1.3% more steps per hour here. The targets, 1.5% on `campaign` and 4% on `uniform`, are
missed. Killing 2 of 24 nodes adds 0.27 s (0.23 to 0.84) to a commit gap of 1.0 s, against 0.23 s (0.18 to 0.26) in
release 0.1. These are 6 runs each of `benchmarks/recovery_time.py --faults kill-2` at cab3838, on a host with other
tenants.

The next table compares Nudge's lost time with that of Charm++ 8.0.1, which stores nothing. The command was
`benchmarks/compare.py --contenders nudge,charm --steps 60` at commit e81db3d, on 16 cores of a 32-core virtual machine
that was not idle. The target for the ratio is a third.

| workload | Nudge | Charm++ | ratio |
|---|---|---|---|
| `drift` | 10.2 (9.3 to 10.7) | 14.9 (14.7 to 15.3) | 0.68 |
| `steal_storm` | 10.4 (10.3 to 11.6) | 18.5 (17.4 to 71.6, under other load) | 0.56 |

## 2,000 simulated nodes

These are simulated single runs of `nudge simulate WORKLOAD --nodes 2000 --keep-last 2 --steps N` on the `fast` network,
at commit 919165d, and at 9f613ab for the last two rows. The figures are lost time in percent. The target is 5 points
above the lower bound, or 1 point for `campaign`. `burst`, `turbulence_3d` and `light_kernel` were not run at this size.

| workload | steps | lost | after the first commit | lower bound | `steal_cpu_fraction_max` |
|---|---|---|---|---|---|
| `campaign` | 8 | 6.0 | 4.4 | 1.3 | 0.7 |
| `drift` | 8 | 13.7 | 9.4 | 4.6 | 1.5 |
| `steal_storm` | 12 | 16.2 | 11.9 | 2.5 | 2.6 |
| `uniform` | 8 | 14.7 | 9.6 | 4.8 | 2.3 |
| `short_steps` | 20 | 12.1 | | 2.3 | 2.0 |
| `solver` | 2 | 13.6 | | 0.7 | 3.0 |

The last column includes the tile surveys. The messages of loans alone, with their bytes, take 2.0% of the busiest
node's time on `steal_storm`.

## Real kernels

This table compares mesh programs with AMReX 27.01 under MPI at equal patch size, in seconds per run. It comes from
`benchmarks/compare_kernels.py` at commit 26e287c, on 16 pinned cores of a 32-core virtual machine, which also ran other
work during the two refined rows. Nudge checks indices, and commits every 100th step and the last, while AMReX stores
nothing. The answers are equal in every cell on uniform meshes, and within 2.3e-14 on refined ones.

| problem | steps | 16 nodes | 4 nodes of 4 workers | AMReX | speedups | target |
|---|---|---|---|---|---|---|
| heat, 32^3 patches | 500 | 4.26 (4.04 to 5.22) | 3.53 (2.95 to 3.61) | 3.70 (3.63 to 3.77) | 0.87x, 1.05x | 2x |
| heat, 16^3 patches | 300 | 3.75 (3.55 to 3.82) | 3.02 (2.96 to 3.11) | 3.02 (2.91 to 3.04) | 0.81x, 1.00x | 2x |
| Euler, 32^3 patches | 100 | 7.22 (6.44 to 7.55) | 4.78 (4.75 to 4.86) | 6.20 (5.72 to 6.62) | 0.86x, 1.30x | 2x |
| refined Euler | 30 | 5.02 (4.75 to 5.25) | 3.64 (3.59 to 3.77) | 5.47 (5.44 to 5.54) | 1.09x, 1.50x | 1.5x |
| the same with a stiff source; AMReX balances by cost | 18 | 6.19 (6.17 to 6.31) | 4.55 (4.39 to 4.79) | 5.86 (5.69 to 6.23) | 0.95x, 1.29x | 2x |
| Euler; both store 3 synced copies of every step | 10 | 2.45 (2.02 to 4.65) | 1.80 (1.55 to 1.83) | 4.20 (4.15 to 4.51) | 1.71x, 2.33x | 1.5x |

On one machine, use few nodes with several workers: a halo between nodes is copied, and retained until the next commit.
With its best box shape and tiling, AMReX takes 2.68 s for the first row and 3.85 s for the third. Nudge's Euler program
uses `add_flux_update`; with general kernels, the third and fourth rows take 11.49 and 5.82 s on 16 nodes, and 7.86 and
4.86 s on 4. A heat kernel in C or Fortran is as fast as in C++. The journal shows
[where the time goes](mesh-data-path.md), and the cost of [index checks](index-checks.md).

## Degraded nodes

These figures show the rate of a run after Nudge has [adapted to a slow node](../docs/internals/degraded-nodes.md), counted
from 20 steps or 10 s after the fault began. Those on separate machines are single runs.

With 6 nodes of an idle machine at commit 5147e5c, three runs each reached 100 to 102% of the rate without the node for
slow syncs, 96 to 100% for two busy processes on its core, and 97 to 102% for a slow link.

On 198 machines at commit 18205f1, four had syncs of 1 s, two busy processes, 20 times slower tasks and a link of 50
Mbit/s. `status` named those four and no other. Against the healthy run, where the targets are 90% and twice its p99
commit gap:

| workload | rate | p99 gap, ms | healthy | with the adaptation: rate | longest gap |
|---|---|---|---|---|---|
| `drift` | 95% | 938 | 849 | 63% over 65 steps | 8.8 s |
| `campaign` | 99% | 1,783 | 2,097 | 87% over 37 steps | 8.7 s |

[The journal](degraded-nodes.md#single-faults-on-12-machines) has each kind of fault by itself.

## Repair

In this test, the two of 24 nodes with the most data in common are killed under load. The times run until `status`
reports the copies, so they include a wait of up to 4 s for the next count. The cost is the loss of throughput until
then, compared with that of the remaining nodes afterwards. It is counted from the first commit after the loss, and also
including the recovery.

| nodes | s to 2 copies | s to 3 copies | steps meanwhile | cost | with recovery | release 0.1: s to 2 and to 3 copies |
|---|---|---|---|---|---|---|
| real, three runs | 2.4, 2.4, 5.6 | 5.6, 8.5, 16.4 | 14 to 41 | 0.2 to 0.5% | 0.2 to 1.1% | 29 to 33 for both, with a quarter less data |
| simulated `fast` | 2.4 | 8.4 | 19 | 3.5% | 3.7% | 64 to 68, 68 |
| simulated `medium` | 8.5 | 24.5 | 54 | 3.5% | 3.7% | 69, 69 |
| simulated `slow`, three seeds | 6.2 to 9.2 | 25.5 to 33.6 | 41 to 54 | 8.4 to 10.0% | 9.2 to 10.4% | 70, 70 |

The real processes ran `benchmarks/repair_time.py --disk-mib 512` on an idle 32-core AMD EPYC virtual machine with one
disk, with a lowest repair rate of 7 MiB/s, not 8. Its spare cores hide the CPU time of repair. Release 0.1, which a
fixed rate limits, was timed on a busy machine. The simulations have 1 GiB a node:
`build/bin/repair_benchmark benchmarks/repair.toml --disk-mib 1024 --network NAME`.
[The journal](repair-speed.md) has each change's share.

## Elliptic solves

`benchmarks/compare_poisson.py` times one [Poisson solve](../docs/guide/solvers.md) from a zero guess to 1e-10. These are
milliseconds of its two programs on 16 pinned cores of an idle 32-core AMD EPYC virtual machine, in one or two
alternating runs.

| cells | patches | 16 nodes | 4 nodes of 4 workers | AMReX MLMG, 16 MPI ranks |
|---|---|---|---|---|
| 1024^2 | 64^2 | 84, 76 | | 61, 58 |
| 1024^2 | 256^2 | 38, 42 | 68, 63 | 48, 50 |
| 2048^2 | 64^2 | 312, 300 | | 273, 274 |
| 2048^2 | 256^2 | 187 | 149 | 224 |

Nudge's times include the solver's setup, and a commit after every tenth solve. MLMG's omit its setup. It is AMReX
27.01, with its smoother compiled for x86-64-v3, which is 2.7 times faster here than for AVX-512.

That table precedes the kept setups. With them, 2048^2 in 64^2 patches on 16 nodes takes 236 ms (234 to 236), against 262
(252 to 268) for commit d32fc89. The journal has preliminary comparisons from a loaded machine with
[BOUT++](solver-speed.md), and with AMReX's [stencils](stencil-limits.md) and
[particles](particles.md).

## Workers per node

This table gives the milliseconds per step of `nudge_heat run --pin --commit-interval 100`, in runs of 200 and 300 steps
that include initialization and commits. It was measured shortly before commit e3421f3, on an idle 32-core virtual
machine with one disk.

| nodes x workers | 16^3 patches | 32^3 patches |
|---|---|---|
| 16 x 1 | 10.6 (10.0 to 11.4) | 6.7 (5.9 to 7.1) |
| 4 x 4 | 8.0 (6.9 to 8.5) | 4.5 (4.4 to 4.8) |
| 30 x 1 | 8.5 (8.4 to 8.5) | 5.4 (5.4 to 5.9) |
| 3 x 10 | 7.0 (6.6 to 7.0) | 3.7 (3.6 to 3.7) |

On one node of 28 workers, with two more for the copies, the 16^3 case takes 4.9 ms (4.8 to 4.9) at commit ea39113,
against 18.0 ms (15.7 to 21.9) at d32fc89, on an idle machine. The node lock is held for 41% of that time, and the workers
[wait for it for 2%](two-plane-engine.md). Below
the core API, a task that [runs inline](../docs/internals/visits.md) costs 3 to 4 us of a worker's time, and any other about
9 us. One step of `run` on 4 nodes takes 0.2 s from start to exit. [The journal](visits.md) has the parts.
