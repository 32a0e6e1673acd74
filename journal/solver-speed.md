# The speed of the solvers and of the plasma examples

## The problem

A study at d32fc89 found `blob` and `edge` 10 to 30 times above their rooflines, and a slab model at 0.6 to 1.4 times the speed of
BOUT++. Its throwaway changes, each by itself on 8 nodes of a loaded machine, showed where the solvers lose time:

| observation | figure |
|---|---|
| Every solve rebuilds a constant operator. | 13% of edge's work, 8% of blob's |
| The root's serial part of blob's critical path | 11 of 20 ms; 4 ms with a kept setup |
| A gather's reply waits in `RouteBatcher`. | 4 to 7 ms of a 22 ms cycle (simulated) |
| The initial guess is the previous solution. Extrapolating it | cut 6 cycles a step to 0.5 in the first steps, but only to 4 in a developed blob |
| A step of blob on 64, 256 and 2,000 nodes, with equal work per node | 67, 103 and 312 ms (simulated) |

One `perf` profile each of `reference --threads 1` at 73eb881, on a shared machine, in percent:

| | example's kernels | solvers' arithmetic and setup | runtime, copies and allocation | mesh library |
|---|---|---|---|---|
| `blob`, `benchmark.toml`, 6 steps | 34 | 23 | 40 | 3 |
| `edge`, an eighth of `cluster.toml`, 16 steps | 40, with its grid and source functions | 15 | 17 | 28 |

A step of blob has 37,800 tasks and 114,000 messages for 526 patches. So the *number* of tasks and cycles matters more there than
their arithmetic. No routine of the solvers has more than 6% in either program. `reference` overstates the copies: 8% of blob is the
backup of written blocks for task replay, which `run` limits to 4 KiB in short tasks.

## Kept setups

A task's outputs, *including its messages and the tasks of later stages*, must be functions of committed state and received messages.
Recovery runs a patch again on another node, with an empty cache, and its neighbors keep the messages of the first run. So a protocol in
which a patch with a cold cache asks for more data is wrong, although it is the obvious one.

| option | verdict |
|---|---|
| Commit the neighbors' conductances and the root's records, name them by a hash, and add a block lifetime for caches to the runtime | The first design. It could omit setup data from messages. But it needs three mechanisms, stores a setup per patch, and trusts a hash for equality. Not built. |
| Commit the whole hierarchy | A move becomes up to 4 times larger. Not built. |
| **Send the same messages as without a cache, and memoize the pure functions behind them** (`SetupCache`) | Nothing is committed, and the runtime is unchanged. Keys are compared byte for byte. |

I had rejected a map in the operation as hidden state. What makes it safe is that the key is the complete input, and not the patch id. It
also has a gain that blocks lack: with numbers as a and b, all inner patches of a level share one setup, also with other solves, and a
patch that has moved finds it ready. The price is that setup data is still sent in each solve that runs a cycle, and that fields as
coefficients are copied and compared in each task that needs the setup.

The cache has one slot per patch, operation and kind, and drops those that 4 steps have not used. Coefficients that change in every solve
would fill all slots in vain, so a patch keeps only the latest of those.

Microseconds per patch of 64^2 in `blob`, on 3 nodes of 5 workers of a shared machine, one run each:

| task | before | after |
|---|---|---|
| `coarsen` | 83 | 14 |
| `connect` | 155 | 70, which now includes loading the source |
| `survey`, without a prediction (from the Poisson benchmark) | 63 | 21 |

## The predicted guess

`guess_history` keeps corrections, `solution - guess`, which unlike solutions need no knowledge of the Runge-Kutta stage. The survey
computes the images of them and of the guess, and the root minimizes the residual over those vectors. That needs no timestep, and cannot be
worse than the plain guess, whatever a regrid or a retry has done to the history. If the minimum is below the tolerance, the solve ends after
one exchange and one round trip, and builds no hierarchy.

The design feared the storage, since blob's 3 fields become 7. But a solve without a cycle has a correction within the span of the old
ones, so it writes nothing. Other solves replace only the vector whose removal would hurt least, which needs no counter. Corrections in
`float` were rejected on paper: the operator amplifies their rounding by about 3e5 in `benchmark.toml`, to 2% of the residual.

| | round trips after the survey, before | with a history of 2 | largest difference from d32fc89 in n, w and phi, relative |
|---|---|---|---|
| `benchmark.toml`, 24 steps, 44 solves | 191 | 25 | 6e-12, 6e-11, 3e-6 |
| a blob that develops over 700 steps, 1,396 solves | 4,956 | 1,559 | 3e-6, 4e-6, 7e-7 |

The tolerance is 1e-5, and the meshes are equal. The developed blob took 27.1 and 14.3 ms a step on 3 nodes of a shared machine, with kept
setups in both. The first case stores 101 MB a step instead of 78.

## Relaxing the interfaces

A cycle's sweeps keep the ghost cells frozen. In a numpy model (periodic, 256^2 in patches of 32^2), exact sweeps need 8.6 cycles, and frozen
ones 12.4, which more sweeps do not improve. After an exchange, both patches know the stale ghost cell's error on both sides, if the message
also has that cell. So each can relax its own cell and predict its neighbor's, without a further message.

| model | cycles to 1e-10 |
|---|---|
| frozen ghost cells | 12.4 |
| relaxing only the own cells | 15.4 |
| both cells, after every exchange | 9.7; but the image would need one more exchange, for the corners |
| **both cells, except after the last exchange** | 10.4 |
| both cells, but never at corners | 12.3 |
| the chosen one with three sweeps | 10.1 |
| the chosen one without the second exchange of the finest level | 15.5 |

The Poisson benchmark at 2048^2 needs 11 cycles instead of 13, and a periodic cube 12 instead of 15. Faces between levels are not relaxed,
and refined meshes gain at most one cycle. Of 1,500 random problems, all end as before, and they need 6,506 cycles instead of 6,759. Two
refined ones with an anisotropy of 1e6 need 49 and 51 instead of 19 and 20.

**No gain: a smoother with explicit vectors.** It took 1.43 ns per cell instead of 1.75, and a variant for constant coefficients 1.72. That
is 3 of the 130 us that a patch spends in a cycle. All arithmetic of a cycle takes 36 us in the cache. The rest is 21 passes over vectors
that 64 patches per core have evicted, and the cold start of 7 tasks.

## Lines and Fourier planes

The survey of a Fourier plane took 55 ns per cell in `edge`, mostly to build and eliminate equations that never change, in scalar loops.

- A plane now has its own first stage, with a kept elimination, and writes its result there. A plane that needs multigrid pays one more
  round trip.
- `ConductingLines` eliminates row sums and conductances, so a pivot is never a difference. That needs none of the tridiagonal solver's
  error estimates, and all loops run across lines. The root uses the same code unless lines branch. A record has at most 7 values per line
  instead of 12, and 5 for a constant b.
- The transform puts one line in each vector lane. It takes 1.35 to 1.55 ns per cell from 64 to 1,024 cells, with both transpositions. Packing
  two lines into one complex transform was rejected, because a line of 1e20 would put its rounding errors into its partner. FFTW selects its
  code by the processor, and Debian 12 has no pocketfft.

In `perf`, the direct solves took about a quarter of `edge`'s work, and now no function of theirs has more than 0.6%. After 8 steps of
the suite's `edge`, its fields differ from those of 56704e1, before this work, by at most 6e-14 of their largest values. That commit already
differs from d32fc89 by up to 4e-6.

## Earlier local changes

No change below alters a digest: each was compared with its parent, and
blob also over 200 steps.

The machine had 32 cores and a load of 30 to 65, so times differ by 20% between equal runs. Instructions are those of `reference` under
cachegrind, including initialization: 6 steps of a blob with 4 x 4 roots of 64^2 cells, and 2 steps of the small edge. Times are CPU
seconds of alternating `reference --threads 1` runs: 6 steps of `benchmark.toml`, and 12 of the small edge.

### The examples

| change, by itself | million instructions | seconds before | seconds after |
|---|---|---|---|
| blob: each face once, in loops that vectorize | 6,234 to 2,729 | 8.86, 7.74, 8.81 | 4.94, 5.48, 5.57 |
| edge: the drift once per face, and the source in a loop of its own | 6,421 to 5,453 | 4.44, 3.99, 4.29 | 3.82, 3.76, 3.97 |
| edge: grid tables indexed with `int` | 5,453 to 5,430 | 3.82, 3.76, 3.97 | 3.98, 4.22, 4.48 |

The last row has no gain in time that could be measured, and its times are worse. It saves 14% of the instructions of the grid function.
The volume weight does not depend on z, but the library calls it for every cell, in every flux update. That is about 6% of edge, and
needs a way to declare the axes along which a weight varies. The shifts are in the mesh library, and are unchanged.

What it took for g++ 12 to vectorize, which `-fopt-info-vec-missed` showed:

| attempt | million instructions |
|---|---|
| blob: each face once, with a loop over `{kDensity, kVorticity}` and a choice of the upwind values; scalar | 3,414 |
| with a counted loop and `-O3`; only the cell loop vectorizes | 2,860 |
| with both upwind values and no choice; the face loops are still scalar | 2,921 |
| **with `#pragma GCC unroll` on the loops over components**; `-O3` then gains 0.2%, and is not used | 2,729 |
| edge: one face loop around a loop over the components, which is not unrolled; slower than 5 face loops | 7,572 |
| with the pragma, which worked for the faces along x only | 6,222 |
| with the source sampled first, and the terms along z in the same loop | 5,798 |
| **with five calls of a lambda in place of the loop** | 5,453 |

My wrong guess for the faces along z was the modulo that wraps z. The message "not suitable for strided load" meant an inner loop.
Both examples are compiled for SSE2. A wider `-march` was not measured here.

### The library

| change, by itself | measure | before | after |
|---|---|---|---|
| The reply to a gather leaves at once | ms per step of the small blob on 8 *simulated* nodes, `fast`, 3 seeds | 63.3, 62.7, 63.2 | 60.6, 59.6, 59.9 |
| | the same on `slow` | 466, 476, 463 | 464, 480, 458 |
| | seconds for 120 steps on 4 real nodes, at a load of 65 | 7.59, 9.60, 11.11 | 7.99, 8.70, 9.79 |
| Vector loops in `load_operand` and `find_scale_index` | their million instructions, in blob and in edge | 57 and 83 | 23 and 39 |
| Lines are eliminated in strips of 16 | the elimination's share of edge in `perf`, % | 5.41, 5.34 | 4.24, 4.48 |

So the library gained about 1% of blob's work and 2% of edge's, and 5% of blob's simulated step on one host. The real runs of the first
change show nothing beyond their noise, and the estimate of 10 to 20% is not confirmed. The simulator charges no time for mesh tasks, so it
should understate the wait. A prototype changed nothing for edge on 8 simulated nodes.

`RouteBatcher` sees only remote messages, and no flag marks a reply. It takes 8 consecutive messages with one source and tag for one. A
program on the core API may send one tag to 26 neighbors from every patch, which would flush after each task. So this flush happens at most
once per stage. A node with several roots in one stage therefore hastens only the first reply, and a relay with few remote children none. A
flag in `StageBuilder::sends` would be exact.

## Later changes, each by itself

These were measured on a 32-core EPYC virtual machine with a load of 50 to 270. Wall times there vary by up to 2x even with priority, so
most figures are CPU times.

| change | measure | before | after |
|---|---|---|---|
| **Library:** the root merges the line ends of each level with vector loops, before the scalar elimination of the branches | us per task of `conduction.solve_ends` in the suite's `edge`, one run each | 1,086 | 368 |
| | the same for `potential.solve_ends` | 264 | 122 |
| **Library:** the gather trees survive a regrid that changes no patch | *simulated* ms per step of the developing blob, 8 nodes, 3 seeds | 21.9, 22.0, 21.6 | 21.0, 21.1, 21.3 |
| | real ms per step of the suite's `blob`, at a load of 200 to 280 | 75, 87, 103 | 87, 97, 82 |
| **Library:** a smoother with explicit vectors, one call per level, and uniform coefficients in registers | ns per cell and sweep, in the cache | 2.6 | 1.7 |
| | us per `smooth` task, with 85 patches of 64^2 per core | 20.3, 21.2 | 21.3, 20.4 |
| **Library:** one loop updates a stored direction and its target | us per `update` task in the same runs | 38.6, 36.2 | 32.3, 31.6 |
| **Library:** the root fills ghost cells from a table, and writes its replies in place | ms per `answer` task at 16,384 patches, over 5 solves, one run each | 11.4 | 4.3 |
| **Example:** `edge` shares the upwind weights between components, has no division in its flux loops, and selects ghost cells | task CPU ms per step of the suite's `edge` | 1,196, 1,187, 1,189 | 1,117, 1,140, 1,059 |

Before these library changes, `edge` had 1,340, 1,318 and 1,304 ms in tasks. So the library gained 10%, some of it from changes outside the
solvers, and the example 6%. Poisson's tasks fell from 1,945 to 1,972 ms a solve to 1,874 to 1,917.

**The trees.** With `regrid_interval` 1, every step began with a global minimum and a round trip, although few regrids change anything.
Now each patch contributes to a maximum as soon as its plan is final, and awaits the result at the end of the step. A persistent reduction
would save that wait, but would add a round to every commit. The generation in the trees' block is part of the digest, so digests change
although fields do not. The loaded machine could not resolve the gain.

**My wrong guess** was that a faster smoother would show in a solve. It does only while the patches fit the cache.

| no gain | result |
|---|---|
| Computing in explicit vectors alone, without the other two changes to the smoother | 2.1 ns; it is bound by its 20 loads per 4 cells |
| Prefetching the vectors of a task at its start, or the next slab during a sweep | within 5% of a task, which is the noise; the passes are bound by bandwidth |
| Three sweeps on the coarse levels, and two or three after the finest prolongation | at most one cycle of 10 or 11; at 2048^2 only with both, which is 1.7 times the sweeps |

Not built, after an estimate:

- **Sources within `edge`'s flux update** would save 5% of its work, and need a new argument of `add_flux_update`.
- **The potential's ghost rows in the Fourier reply** save one of three hops per stage of `blob2d-outerloop`. In `blob2d` that hop already
  overlaps the spectral diffusion. `edge` shifts its potential before the exchange, so it cannot use them.
- **Directions in `float`** would save a quarter of a cycle's traffic. But at 2048^2 the operator amplifies their rounding to about 5% of a
  smooth residual, and more on finer meshes.
- **Wider ghost layers** need corner neighbors and their coefficients: see [the cycle](multigrid.md#the-cycle).

### The roofline of the Poisson solve

At 2048^2 on 16 cores, a core has 64 patches with 15 MB of vectors, and runs 11 cycles of 7 tasks per patch.

| part | ms per solve |
|---|---|
| Arithmetic: 9 ns per cell and cycle, measured in the cache | 27 |
| Memory: 21 passes per cycle are 7.8 GB, and the `update` task reaches 10 GB/s per core | 48 |
| Measured: tasks | 118 |
| Measured: the runtime, for 5,400 tasks and 19,000 messages per core | about 80 |
| Measured: idle, in 66 exchanges and 13 round trips, with 1 ms per task of the root | about 140 |

Half of MLMG's time is 180 ms on that machine. So the goal needs fewer tasks and exchanges per cycle more than fewer passes. Each cycle that
omits an exchange needs 15 to 17 cycles, unless patches overlap.

## Against the goals

Milliseconds per step in three alternating runs on an idle 32-core virtual machine. The new commit also has faster copies in the mesh library
and faster storage, and `blob` has kernels that take 48 us per patch instead of 100. It lacks the later changes to the engine.

| case | d32fc89 | new | ratio of medians | goal |
|---|---|---|---|---|
| `blob` in the many-core suite | 289, 196, 220 | 52, 79, 52 | 4.3 | 3.5 |
| the developed blob, 700 steps on 4 nodes | 30.5, 33.7, 32.9 | 9.7, 12.3, 9.7 | 3.4 | |
| `edge` in the suite | 255, 220, 239 | 136, 174, 155 | 1.5 | 2.4 |
| Poisson, 2048^2 in patches of 64^2, on 16 nodes | 252, 268, 262 | 236, 236, 234 | 1.1 | about 130 ms, half of MLMG's time |

Poisson spends 40% of its time in tasks, 27% in the runtime and 33% idle. A trace on a shared machine shows two causes of the idle time. The
root's reply reaches the other nodes about 2 ms after its task ends, and the last exchanges of a cycle wait for the slowest node. The
tasks alone take 94 ms, so the goal also needs fewer passes over memory. Not storing the image would save 3 of 21.

MLMG took 257 ms in one run on the shared machine.

`compare_blob2d.py` against BOUT++ 5.2.0, on 8 cores of the *shared* machine. The last column is Nudge alone on the idle one.

| ms per step | runs | Nudge | BOUT++ | speedup; the goal is 4 | relative difference | idle |
|---|---|---|---|---|---|---|
| `blob2d`, 256^2 | 3 | 2.04 (1.88-2.28) | 5.97 (5.94-6.02) | 2.9 | 4e-11 | 1.47, 2.16, 1.82 |
| | 2 | 1.97 (1.91-2.02) | 5.25 (4.89-5.60) | 2.7 | | |
| `blob2d-outerloop`, 256^2 | 3 | 1.92 (1.56-1.94) | 4.73 (4.48-4.75) | 2.5 | 7e-11 | 1.25, 1.79, 1.14 |
| | 2 | 1.65 (1.63-1.66) | 4.55 (4.45-4.65) | 2.8 | | |
| `blob2d`, 1024^2 | 1 | 26.1 | 93.0 | 3.6 | 6e-13 | 22.4, 23.9, 21.8 |
| `blob2d-outerloop`, 1024^2 | 1 | 15.6 | 68.0 | 4.4 | 5e-13 | 11.1, 20.3, 13.3 |

A first run at 256^2, on cores that other programs shared, gave 1.7 and 2.2.

At 256^2 a Runge-Kutta stage has 200 us of tasks and three messages in sequence, each of which takes 70 to 150 us between nodes. 4 nodes are
as fast as 8. The root knows the ends of the neighbors' lines, so its reply could replace the exchange of the potential. At 1024^2, the
spectral diffusion of `blob2d` is a third of its task time: four transforms, and a field that is written and read again.

[The serial parts](coarse-grid.md) have their own entry.

## The targets

The peers ran in three alternating runs on pinned cores of the idle EPYC machine, against 3b5c6a5b. Times are ms per step or solve. At 1024^2 a run timed 100 steps.
An earlier series at a load of 130 to 180 gave 2.8, 1.6, 3.5, 3.4 and 1.1: a core that is taken away stalls all nodes.

The first idle series of the Poisson solve gave 190 (190-203) against 447 (412-519), which would have met the goal. But the benchmark instantiates MLMG's smoother, and had been
compiled for AVX-512. The table has MLMG for x86-64-v3, which the build now selects. In patches of 256^2, that series took 131 (110-170) against 151 (139-168).

| target | goal | Nudge | peer | ratio of medians | measured cause of the gap | designs tried |
|---|---|---|---|---|---|---|
| `blob2d`, 256^2, 8 cores | 4x | 1.29 (1.13-1.40) | 4.35 (4.28-4.45) | 3.4 | In a trace under load, a stage takes 700 us: 260 in tasks, the root's included, and the rest in three hops and stage changes. | kept setups, vector transforms, immediate replies, 4 nodes |
| `blob2d-outerloop`, 256^2 | 4x | 1.15 (0.97-1.16) | 3.08 (3.05-3.10) | 2.7 | The same hops, with less work between them. | the same |
| `blob2d`, 1024^2 | 4x | 14.6 (12.2-20.1) | 71.2 (70.9-74.0) | 4.9 | Met by the medians. The worst run gives 3.5. | |
| `blob2d-outerloop`, 1024^2 | 4x | 11.8 (8.9-13.1) | 48.0 (47.6-63.1) | 4.1 | Met by the medians. The worst run gives 3.7. | |
| Poisson, 2048^2, 16 cores | 2x | 211 (211-217) | 223 (219-237) | 1.1 | [The roofline](#the-roofline-of-the-poisson-solve): two thirds are the runtime and idle time. | relaxed interfaces, the smoother, prefetching, more sweeps, [other cycles](multigrid.md#the-cycle) |
| `blob` in the suite | 3.5x | | | 5.2 at 2566762 | Met. | |
| the developed blob | 3.5x | | | 3.4 before them | A traced step with one cycle had 21 dependent hops, 4 of them for the trees, and 12 patches per node. | predicted guesses, kept trees |
| `edge` in the suite | 2.4x | | | 2.1 at 2566762 | Halos are 125% of a patch, and take 28% of `reference`. Flux updates take 26%, the solvers 15% and the other kernels 9%. | the two tables above |
| 2,000 simulated nodes over 64, with measured kernel times | 2x | | | `blob` 2.5, `edge` 2.5 | The root of a cycle has one row and one record per patch. That of a line solve has up to 256 records. | [two distributed coarse grids](coarse-grid.md), merged ends, the faster root task, which this figure lacks |

The largest differences of the fields, relative to their largest values:

| program | compared with | difference | tolerance |
|---|---|---|---|
| `blob2d` and `blob2d-outerloop`, both sizes | BOUT++ | 2e-12 | direct solves |
| Poisson, 2048^2 | d32fc89 | 5e-12 | 1e-10 |
| `blob`: the suite's 24 steps, and 700 of the developed blob | d32fc89 | 1e-6 and 4e-6 | 1e-5 |
| the suite's `edge` with `max_level` 0, 16 steps | d32fc89 | 8e-14 | direct solves |
| the suite's `edge` | 19b76c5 | 5e-14 | |
| | d32fc89 | 5e-5, in the current | |

The last difference [comes from a fix of the line solves](compatibility.md#which-change-moved-edge).
