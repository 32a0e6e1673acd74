# How a kernel gets its ghost cells

**Problem.** Copies, zero fill and checks took more time than the heat kernel: on 32^3 patches, 1.9, 0.2 and 0.3 ns a cell against 1.0.
A task copies the whole patch into a padded array of its worker. The two obvious alternatives are to store the ghost cells with the field, and to stage
one slab after another.

Flux updates on large patches were later [staged by tile](stencil-limits.md#staging-by-tile). That entry also has the prefetches of the copies, and the latest figures.

**Method.** A shared 32-core EPYC virtual machine with AVX2, 512 KiB of L2 per core and a load of 20 to 45. Separate runs differed by 30%, so variants
alternate within one run: by step in the prototype, and every 61 tasks in the library, as 3 nodes of 5 workers. The library's figures are the mean of
the fastest 85% of the tasks, on each node.

## The designs

`benchmarks/mesh_peers/staging_designs.cpp` has all three, outside the runtime and with row lengths known at compile time. Each zero-fills its output,
tests it for NaN and packs six faces. Nanoseconds per cell:

| patch, slab thickness, threads | whole patch | slabs, faces packed at once | ghost cells stored with the field |
|---|---|---|---|
| 16^3, 8, 1 | 2.48 | 2.51 | 2.79 |
| 32^3, 2, 1 | 1.69 | 1.91 | 1.74 |
| 32^3, 4, 1 | 1.94 | 1.90 | 1.78 |
| 32^3, 8, 1 | 1.66 | 1.62 | 1.74 |
| 32^3, 8, three of 16 threads | 2.50, 3.05, 3.21 | 2.34, 2.86, 2.96 | 2.67, 3.06, 3.33 |
| 64^3, 4, 1 | 1.93 | 1.72 | 1.63 |

The wrong guess was that the copy is the cost. It is the first access to the patch, so it takes the cache misses. Without it the kernel takes them, on an
array that is 1.3 to 1.6 times as large.

Slabs are the better of the two, by 0 to 8% at the usual sizes. Neither went into the library:

- A kernel may read any cell of its patch, also through a pointer that no check sees. So slabs would need a new declaration and a narrower contract, for that 8%.
- Stored ghost cells lose at 16^3 and 32^3. For a persistent field they would also need a dense copy for each commit, or a new stored format.

## What the copy did lose

| change | gain by itself |
|---|---|
| Rows were copied in chunks of 64 bytes. With AVX2, g++ 12 moved each as four 16-byte parts, through the stack. Chunks now have 32 bytes. | `copy_rows` 899 to 638 ms in heat 16^3, 645 to 549 in heat 32^3, 3,744 to 2,994 in edge; separate runs. |
| Tiles of a flux update are 4 to 8 planes thick, with half as many values. The former size suited an L2 of 2 MiB. | Euler 32^3: 4,003 to 3,581 thousand cycles a task. At 16^3 it lost 3%. |
| A tile takes its lowest faces from the tile before, so thin tiles repeat no flux. | A fifth of the faces along z. Not timed by itself. |
| The divergence computed 9 addresses for every 8 values. It now has one index per row. | 447 to 334 ms of Euler 32^3; separate runs. |
| `for_each_independent_cell`. A row of 16 cells had 100 instructions of overlap tests and setup, around 56 of work. | Heat: 6 to 7% of the task at 16^3, and 4 to 7% at 32^3. |
| The check for unwritten values fills and counts its markers in vectors. | 5% of 12 steps of refined Euler, to below 1%. |
| `volume_weight_axes`. The weight was a `std::function` call per cell and stage. | Edge: 2,260 to about 200 ms of 16 steps. |
| Shifts copy a line once and interpolate in vectors. | Edge: 1,300 to 530 ms. |
| The wall loop inlines `reflect_even` and `reflect_odd`, and keeps its geometry in registers for other functions. | Edge: 456 to 118 ms. |

| attempt | result |
|---|---|
| Copying the patch before its halos, so that the faces along x find their lines in the cache. | From 6% faster to 7% slower. |
| Prefetching the first lines of all halos. | The same. |
| Prefetching 1 or 4 KiB ahead in the copy. | 0 to 6% slower for heat. |
| Padded rows in multiples of 4 values, not 8. | Heat 32^3 gained 0 to 4%, and refined Euler lost 4 to 5%. |
| No prefetch of the divergence's arrays in the flux loops. | 8% slower at 32^3, so it stays. |

## Fewer ghost cells

`reads(field, GhostSelection)` must not change a value that it keeps. Prolongation couples layers and components, and so can transforms and boundary
kernels. So only links within a level carry part of a halo. Where the library fills more than the kernel declared, it overwrites the rest with NaN, because
the padded array is reused and a pointer would otherwise read another patch's values.

- A random test found one case that I had missed, at seed 119. With `corner_ghosts`, a ghost face between two neighbors comes from both, and the later
  message wins. Dropping one of them changed the value. After the fix 2,500 seeds passed.
- The first version checked the component in each access, with a shift and a mask. That made a scalar loop over components too long for g++ to
  unroll, and edge's flux along y took 1,637 ms in place of 805. `read_component` gives each component a view with its own limits, and costs an access nothing.

The fast scan for unwritten values at first covered a whole component. With interior tasks it then read cells that another worker was writing, which
ThreadSanitizer reported. It now applies only to a task that has the whole patch.

## Against AMReX

Seconds on 16 cores, in 3 alternating runs at high priority, while the machine had a load of 90 to 200. Nudge ran as 4 nodes of 4 workers and committed every
100th step to RAM, and its times include the start. For heat, "now" also has that day's changes to the engine; for Euler it does not. AMReX 27.01 ran as 16 ranks,
and its large boxes are timed without the start.

| | d32fc89 | now | AMReX, equal patches | AMReX, large boxes | ratios of the medians |
|---|---|---|---|---|---|
| heat 32^3, 300 steps | 1.59, 1.34, 1.34 | 1.82, 1.72, 1.60 | 2.25, 2.03, 2.12 | 1.71, 1.57, 1.79 | 1.2x, 1.0x |
| heat 16^3, 200 steps | 2.00, 1.90, 1.88 | 1.69, 1.70, 1.65 | 2.17, 2.08, 2.34 | | 1.3x |
| Euler 32^3, 40 steps | 2.14, 1.77, 1.90 | 2.00, 1.85, 1.85 | 2.71, 2.50, 2.35 | 1.74, 1.75, 1.69 | 1.35x, 0.9x |
| refined Euler, 24 steps | 3.13, 3.02, 3.36 | 2.28, 2.20, 2.61 | 4.47, 4.38, 4.42 | | 1.9x |

An earlier series of Euler had the engine's changes, but by mistake a library built with `-O1`: 2.07, 1.87 and 2.05, and refined 2.42, 2.41 and 2.33.
`edge` in the many-core suite took 177, 171 and 169 ms a step against 265, 268 and 276 for d32fc89. That is 1.6x, with the solvers' changes, and without the engine's. Its
workers are in tasks for 22% of the time and idle for 32%, so faster kernels alone cannot reach 2.4x.

The targets of 2x and 1.2x are missed. Heat 32^3 was slower than d32fc89 in this series, with 27% idle against 14 to 19%. In the next series it took 1.80, 1.32
and 1.38, against 1.57, 1.47 and 1.53 before the day's changes, and 1.34, 1.44 and 1.48 with the mesh library's alone. The cause of the slow runs is unknown.

- **Heat 32^3** spends 2.1 ns of its 4.8 per cell in the copies, the kernel, the zero fill and the test for NaN. The prototype needed 2.3 to 3.3 for those on 16 threads, in
  another run, so little is left there. Fewer passes over memory would help, such as two steps per visit of a patch.
- **Euler** spends 83 of 215 ns per cell in the flux loops, which wait for a chain of two divisions and a square root, and is idle for 38. Twice AMReX's speed would
  be 124 ns. AMReX's large boxes also have fewer ghost cells, and compute the timestep within the last stage.

A heat kernel in C or Fortran, through `read_array`, is as fast as one in C++, and none of the three changed beyond the noise. User seconds for 20 steps of `reference` on
32^3 patches, with equal digests:

| | C++ | C | Fortran |
|---|---|---|---|
| before | 1.55, 1.50, 1.55 | 1.88, 2.07, 1.51 | 1.54, 1.70, 1.56 |
| after | 1.82, 1.40, 1.85 | 1.47, 1.63, 1.43 | 1.75, 1.87, 1.46 |
