# What limits stencils against AMReX

**Problem.** Heat, Euler and refined Euler were to run at twice the speed of AMReX with equal patches, and at 1.2 times its speed with its best boxes. After the
[data path](mesh-data-path.md) and the [staging](mesh-staging.md) they ran at 1.2, 1.35 and 1.9 times, and at 0.9 to 1.0.

**Method.** A shared 32-core EPYC virtual machine (Zen 4, AVX-512, 1 MiB of L2 per core) at a load of 35 to 250. It has no hardware counters, and separate runs
differ by 30%. So timers around each phase of a task ran in the real library, on 4 nodes of 4 workers, and the variants alternated every 7 tasks. The figures are
means of the fastest 90%. They repeat within 1% for 16^3 patches, and within 5% for Euler at 32^3. Changes to headers were timed as two programs that share one
core. All adopted variants gave the same digests.

## Where a task's time goes

Microseconds per stage of one patch, before and after the changes below. The rows are from different runs, so only the gains in the next table are exact.

| | heat 16^3 | heat 32^3 | Euler 16^3 | Euler 32^3 |
|---|---|---|---|---|
| copying the patch and its halos | 6.5, 5.1 | 30, 26 | 39, 33 | 405, 275 |
| the kernel or the flux loops | 2.8 | 19 | 138 | 1,210 |
| zero fill | 0.6 | 7 | 10 | 85 |
| divergence | | | 28 | 245 |
| packing halos | 2.1 | 7 | 18 | 120, 105 |
| the test for NaN | 0.5 | 3.5 | 1.4 | 25 |
| **the mesh library in all** | 13.6, 12.1 | 71, 67 | 241, 230 | 2,200, 1,980 |
| the process's CPU time, with the engine, links, storage and page faults | 30 | 130 | 330 | 2,450 |

The limits of this machine explain these figures.

- **A thread reads 9 to 15 GB/s from memory,** with or without prefetches, and a dependent load takes 260 to 480 ns. After a burst of 32 prefetches,
  reading the lines still takes up to half of the cold time, so many are dropped. So prefetches help only if they are spread over arithmetic.
- **16 threads update an array at 80 to 110 GB/s.** A step of a 32^3 heat patch that reads and writes it and its halos once then takes at least 45 to 60 us.
- **The flux loops are bound by arithmetic:** 230 vector operations per 8 faces, with 3 divisions and 2 square roots. They take as long with 16 patches as with 432.
- **The prototype is no faster than the library.** In one run on 16 cores it took 2.5 ns per heat cell and 129 per Euler cell, which is 83 and 2,110 us in the table. My first guess,
  that some item of its data path was missing in the library, was wrong. What separates the two is the last row, and the idle time.

## Adopted

| change | gain by itself |
|---|---|
| Prefetches as inline assembly. g++ treats `__builtin_prefetch` as a write to memory, so each row loaded and checked every view again: 150 scalar instructions per row of fluxes. Only flux loops prefetch now, by vector and not by row. | The heat loop at 16^3: 23%. The flux loops: 8%. The even rate gained nothing measurable. |
| A copy prefetches its source 2 KiB ahead. | Euler: 14% of the copies, and 2 to 3% of the task. Heat 32^3: 3% of the task. |
| The start of each halo is prefetched again before the first copy, since the engine's burst is partly dropped. | Heat 16^3: 9% of the task. |
| [Staging by tile](#staging-by-tile) | Euler 32^3: 6 to 10% of the task, after the two above. |
| Flux functions and `vectorize_kernel` are flattened under `-march` too. Only the copy for AVX2 had been. | `edge` with AVX-512 options: its fluxes 11,400 to 2,000 samples, and the program 21,800 to 9,000. |
| `visit_index` is flattened. g++ 12 found the offsets in a class such as `edge`'s `Face` too late, and gave each access the exact check. | In a kernel that is not flattened, such a loop now vectorizes. One of `edge`'s had taken 16 times as long without. |
| The divergence in vectors of 8 values. | 8% of the divergence, and 0.6% of refined Euler. |
| `std::copy_n` in place of `std::ranges::copy` for bytes, which g++ 12 copies one at a time. | Not timed. It concerns coarsening and the results of reductions. |

All of these are in the library. No benchmark program changed.

## Staging by tile

The padded copy of an Euler patch of 32^3 cells takes 2 MB. It left L2 before the flux loops read it, and nothing overlapped the misses of the copy itself. A flux
update now copies one tile with its ghost cells to a window that it reuses, and its loops prefetch the sources of the next tile. An
[earlier attempt](mesh-data-path.md#what-failed) on a processor with 2 MiB of L2 had gained 1 to 3%. Microseconds per task, in a throwaway version:

| | 32^3 | 16^3 |
|---|---|---|
| the whole patch | 2,215 | 244 |
| by tile, into the whole padded array | 2,298 | 248 |
| the same, with prefetches | 2,228 | 245 |
| by tile, into a window | 2,109 | 250 |
| **into a window, with prefetches** | 1,880 to 1,990 | 242 to 245 |

Both parts are needed, and small patches gain nothing, so it applies from 768 KiB of inputs.

A flux function may read any cell of its patch, as `edge` does along z. A declaration would have left existing programs without the gain. So the run on windows is
speculative, like the [index checks](index-checks.md#checks-that-vectorize). Any access to a window but a valid constant offset fails it, and so does `get_address`.
The task then runs on the whole patch, and so do the later ones of that update. No check sees the member `origin`, which the manual does not offer to kernels, so the first
task in a process also runs both ways and compares the outputs.

## What failed

`benchmarks/mesh_peers/staging_designs.cpp` has the older designs. The rows marked P are from a throwaway prototype of heat 32^3 on 16 threads, where the library's
design took 103 us with patches from memory, and 47 with patches in the cache.

| attempt | result |
|---|---|
| `assign_cells`, whose function returns the value, so that every write is proven and there is no zero fill. It is in the commit "Stage the inputs of a flux update by tile, and add assign_cells". | 64.3 against 64.8 us at 32^3, and 13.1 against 12.9 at 16^3. The kernel's stores take the misses of the fill. P had promised 10%. |
| P: slabs of 4 or 8 planes in a window | 101 to 105 us, and 48 in the cache. With prefetches 93. |
| P: the output in place of the input | 5 to 9%. A crashed task could not be replayed. |
| P: prefetching the next patch during the kernel | 6% at 32^3, and 10 to 17% at 16^3, which is 2 of the 30 us of a step. Not built: the engine would have to announce the next task. |
| P: all of these together, with the test for NaN in each slab | 80 us. |
| Two steps per visit. The engine's order reaches 1.25 to 1.4. | Not changed. By P's two times, 2.0 would save 15 of 130 us at 32^3. |
| Copying by component, or 4 planes at a time, or the patch before its halos | 0 to 9% slower. |
| Non-temporal prefetches of the sources, or prefetches of the targets | 2 to 7% slower. |
| Chunks of 64 bytes in the copy | 2% slower. |
| Tiles of 1 or 2 planes, or of 8 rows | 3 to 14% slower at 16^3. Whole planes at 32^3 gained 2%, which is within the noise. |
| Huge pages for the whole heap | Within the noise. |
| A third copy of flux functions, for AVX-512 | 14% of `edge`'s fluxes and 2.5% of the program. Not adopted, since every flux function would be compiled three times. |
| Row loops in place of index loops in the flux correction | 0.6% of refined Euler. Not adopted. |
| A table loop in two passes with affine addresses | The vortex: 5% slower. |
| Local halos without copies | Not built. A neighbor's block would have to stay unchanged until all its readers have run, and its x faces would be read with 8 times the traffic. |

## The targets

Seconds on 16 cores at high priority, in 3 alternating runs, while the machine had a load of 180 to 250. Nudge ran as 4 nodes of 4 workers, and committed every 100th step
to RAM. Its times include the start and the last commit. AMReX 27.01 ran as 16 ranks and stored nothing, and its best boxes are timed without the start. "Now" also has that
day's changes to the engine and to storage. Its digests equal those of 19b76c5.

| | 19b76c5 | now | AMReX, equal patches | AMReX, best boxes |
|---|---|---|---|---|
| heat 32^3, 500 steps | 2.52, 4.23, 2.94 | 2.88, 3.59, 3.04 | 4.30, 5.15, 4.57 | 2.87, 3.12, 3.38 |
| heat 16^3, 300 steps | 2.65, 3.84, 3.22 | 2.77, 2.82, 2.92 | 3.37, 3.95, 3.94 | |
| Euler 32^3, 40 steps | 2.48, 2.44, 2.21 | 2.23, 2.17, 2.16 | 2.76, 3.13, 3.02 | 2.00, 1.83, 1.96 |
| refined Euler, 30 steps | 4.46, 4.33, 3.88 | 3.89, 3.71, 4.24 | 6.93, 7.65, 8.04 | |

An earlier series at a load of 160 to 180 gave the ratios 1.5, 1.3, 1.5 and 1.7, and 1.05 and 0.87 against the best boxes. There Nudge's new version always ran first, and in
heat 32^3 and refined Euler was slower than 19b76c5. With the order reversed, heat 32^3 took 2.22 to 2.44 s against 2.45 to 2.64, and refined Euler 3.39 and 3.42 against 3.73
and 3.85. So these wall times cannot resolve the gains above.

The same script on the idle machine, at 3b5c6a5b and with the data on its disk, gave the medians and ranges that the last table uses:

| | Nudge | AMReX, equal patches | AMReX, best boxes |
|---|---|---|---|
| heat 32^3, 500 steps | 1.69 (1.65 to 1.76) | 2.57 (2.57 to 2.62) | 1.49 (1.47 to 1.60) |
| heat 16^3, 300 steps | 1.57 (1.48 to 1.65) | 2.25 (2.13 to 2.47) | |
| Euler 32^3, 100 steps | 3.09 (2.91 to 3.20) | 3.92 (3.38 to 4.64) | 2.74 (2.63 to 3.07) |
| refined Euler, 30 steps | 2.32 (2.10 to 2.44) | 3.94 (3.78 to 4.13) | |

So the load had hidden no gain: the ratios are those of the loaded machine, or 0.1 lower. The causes below were profiled under load.
A second idle series at 1eb49b40, on the [performance page](../docs/reference/performance.md#stencils-in-amrex), gave 1.6, 1.3, 1.6 and 1.6, and 0.95 and 1.05 against the best boxes.
So idle series differ by up to 0.3, mostly by AMReX's Euler.

Heat 32^3 is not slower than at d32fc89, as [one series](mesh-staging.md#against-amrex) had suggested: 19b76c5 took 3.42, 3.44 and 3.47 s against 3.94, 3.60 and 3.78.

| target | measured | cause of the gap | designs tried |
|---|---|---|---|
| heat 32^3, 2x | **1.5x** | The mesh library has 54% of the CPU time, and is within 1.1 to 1.5 times of the memory roofline. The operating system has 18%, and the workers were idle for 12 to 35%. | Slabs, stored ghost cells, no zero fill, output in place, prefetches |
| heat 16^3, 2x | **1.4x** | The mesh library has 12 of 30 us per patch. The rest is 6 messages and 2 tasks in the engine, and 13% in the operating system. Twice AMReX's speed is 26 us with the idle time. | The same |
| Euler 32^3, 2x | **1.3x** | The arithmetic alone takes 1,210 us per patch and stage, and twice AMReX's speed is 2,360. The data path adds 770, and the process 470. Each step has a global minimum and each worker 8 patches, so 17 to 28% is idle. | Staging by tile, tile shapes, prefetches, wider vectors |
| refined Euler, 2x | **1.7x** | The workers were idle for 33 to 40%, of which 10 points are the start. | As for Euler |
| heat against the best boxes, 1.2x | **0.9x** | Both are bound by memory. The halos of 32^3 patches add 19% to the traffic, and those of AMReX's boxes 7%. | As for heat |
| Euler against the best boxes, 1.2x | **0.9x** | 1.2x is 2,550 us per patch and stage, so the 2,450 us of CPU time would leave 4% for idling. AMReX's boxes have half the ghost cells. | As for Euler |
| the vortex on one core, which took 4 times as long as AMReX's | **4.3 times as fast:** 6.3, 6.9 and 5.9 s against 33.0, 26.2 and 27.1 | Met, by [cell tables](cell-tables.md). The two are not the same program. | |
| only the ghost cells that a kernel reads | [built](mesh-staging.md#fewer-ghost-cells) | | |
| a warning about patch shapes | built | | |
| C and Fortran kernels | [as fast as C++](mesh-staging.md#against-amrex), not timed again | | |
