# The mesh library's data path

**Problem.** On 16 cores, heat and Euler ran at 0.9 to 1.2x AMReX with the same kernels, against a target of 2x. A prototype with one process, no
storage and no recovery reached 2.2 to 3.2x.

**Method.** `perf` samples divided by cell updates, on 8 cores of a busy 32-core virtual machine with AVX-512. Wall times there varied by 2x,
and CPU times by 15%. Differences below that come from variants that alternate every second step within one run, at different phases on
the 8 nodes, or from two programs that share one core. Every variant gave the same digests.

## Where the time goes

Nanoseconds of core time per cell and step, on 16 cores of an idle machine with AVX2, as 16 nodes, after the changes below. One run each.

| | heat, 32^3 | heat, 16^3 | Euler | refined Euler |
|---|---|---|---|---|
| the kernel's loops | 1.0 | 1.3 | 92 | 94 |
| staging and packing halos | 1.2 | 1.6 | 25 | 24 |
| the divergence | | | 19 | 17 |
| zero fill and the check for NaN | 0.4 | 0.4 | 9 | 8 |
| other user code: engine, transport, storage | 1.4 | 4.2 | 28 | 52 |
| the operating system | 1.1 | 1.3 | 29 | 45 |
| idle, as a share of the run | 21% | 12% | 20% | 26% |
| the prototype in all, as two runs of 8 threads | 2.2 | | 115 | |

The first four rows are the mesh library's, and are 1.2 to 1.3x the prototype. The guess that the gap lay there was wrong: half of a run is
the other three. They are halos between processes, which are also retained and spilled; waits; first page faults; and the last commit, which
nothing overlaps. The changes to the [engine](visits.md) and to the first layout came after this table.
The [later comparison](figures-before-0.2.md#real-kernels) supports that reading, since 4 nodes of 4 workers are 1.2 to 1.5x as fast as 16 nodes. But it shows
no gain on 16 nodes, where the ratios to AMReX are 8 to 19% below those of commit 74d1593. The two commits were not timed alternately, and the cause is unknown.

## Adopted

| change | gain by itself |
|---|---|
| Flux loops visit whole vectors, and then the remaining columns. A row of 17 faces had a scalar epilogue, and 150 instructions of setup. | The loop along x: 12.5 to 9.5 ns a cell in rows of 16, and 10.2 to 8.2 in rows of 32. Along y: 11.3 to 9.3, and 9.6 to 8.6. |
| Those loops prefetch the arrays of the divergence, a few lines per row. | 4% of the task with 32^3 and 64^3 patches, and -2% with 16^3. |
| Tiles of 32 x 16 x 8 cells in place of 32 x 8 x 8, so fewer faces are computed twice. | 2 to 4%; with 16^3 patches 12%. |
| `nudge::nudge` adds `-fno-math-errno` and `-ftree-vectorize`. | For an application that sets no flags but `-O2`: the flux loop 53 to 10 ns, the heat loop 2.0 to 0.8. |
| Constant prolongation in one pass, not one per axis. | 6.7 to about 2 ns of refined Euler. |
| `get_volume_weight` is inline. | 13 to 18% of the cylinder example. |
| Halos of a field that is unchanged within the step are saved, and not sent again. A kernel with only such fields waits for nobody. | Not timed. It removes all but one exchange of a metric per step. |
| Temporary fields are freed after their last use, and fluxes are saved only at corrected faces. | No time beyond the noise. An Euler patch of 16^3 cells holds 10 KB per such face, not 61 KB. |
| The reference keeps its threads, and with them their buffers. | 137 to 29 page faults per step between steps 100 and 300, on 8 threads. |

## What failed

| attempt | result |
|---|---|
| Staging each tile by itself, into a buffer that stays in L2, with a prefetch of the next (commit 8a0c38b). | Separate runs suggested 10%. Alternating within a run gave 1 to 3% at 32^3, -1% at 16^3 and -5% at 64^3. It also had to limit what a flux function reads. Removed. |
| Writing in place, into the block that was just staged. | 2% of heat, and a crashed task could no longer be replayed. |
| Staging heat by slabs, in the prototype. | Nothing, so kernels keep getting the whole patch. |
| Copies of each cell loop for rows of 16 and 32. | 0 to 2%. With `ivdep` 6%, but that breaks a kernel that fills a histogram. |
| A cell loop in any order, on request. | Nothing for heat, and 14% for Euler with general kernels, where `add_flux_update` gains more. |
| Two vectors at a time in the flux loop, to hide the latency of division and square root. | 20 to 50% slower, from spills. |
| Aligned rows of fluxes; a buffer cache of 16 MiB in place of 4; huge pages for the whole heap; prefetches in the staging copy. | Nothing. |
| An idle node asks its peers to send their batches. | Nothing. Sending the halos of older stages early is what [helps](visits.md). |
| Exact index checks reduced to one range per row, for loops that a kernel writes itself. | The flux 61 to 51 ns, but heat 6.5 to 8.6, and an axis known only at run time 8 to 20. |
| Accepting offsets whose range, not value, the compiler knows. | No further loop vectorized. |

## What limits the rest

- **Euler.** Its flux loops take 60% of the library's time, and are bound by the latency of the arithmetic.
- **Euler with general kernels** writes three flux fields of 1.35 MB per patch. It does AMReX's passes over them, and also zero-fills them (12% of its CPU
  time) and tests in each row whether its arrays overlap. Fusing two kernels by tiles would change the result of one that carries a value from cell to cell.
- **The stiff source** is a scalar chain of square roots and divisions, the same in both programs, and about 40% of Nudge's CPU time.
- **A kernel's own loops** with index checks are scalar, since each access may throw: `nudge_euler` with `fused = true` takes 4 times the CPU time of its
  default. The checks themselves add only 27% to a scalar flux loop.

## C, Fortran and other sizes

Heat on 240^3 cells, 40 steps of `reference`, in CPU seconds with the three programs sharing a core. C and Fortran get the patch from `read_array`.

| patch side | 10 | 20 | 30 | 40 | 60 | 120 |
|---|---|---|---|---|---|---|
| C++ | 12.3 | 4.0 | 2.9 | 2.2 | 1.6 | 3.0 |
| C and Fortran | 11.5 to 11.6 | 3.8 | 2.6 to 2.7 | 2.1 | 1.6 | 3.0 to 3.1 |

In the ring programs of `tests/outside_project`, the C binding takes 0.5% of the time and the Fortran binding 1.1%.
Of the examples, the shock tube spends 85% in its own kernel, the Fortran wave 30% each in its kernel and in copies, and heat, with its
256 cells per patch, nearly all in the task graph. Only the cylinder had a hot spot in the library.
