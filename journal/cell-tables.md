# Slopes once per cell, and vectors of the processor's width

**Problem.** A flux function could keep no value per cell, unless it used pointers or another kernel with another halo exchange. A port of the reversing
vortex took 4 times as long as AMReX's. And a program without `-march`, such as each example, ran on vectors of 2 values.

**Method.** CPU time of `reference`, from `perf`, on a shared machine with AVX2. Single runs, which vary by 30%. All variants give equal digests.

## `tabulate_cells`

| option | result |
|---|---|
| A temporary field and a kernel of its own. | It exists. It costs a stage and an exchange, and the values leave the cache. |
| Scratch views that the function writes. | Not built. They would need a zero fill and the check for unwritten values. |
| **The function returns the value.** | Every write is proven, and a row can end with an overlapping vector in place of a scalar loop. |

The margins are a template argument. An access at offset d in a loop with margins then counts as the two offsets d - lower and d + upper, so the
[index checks](index-checks.md) stay loop-invariant. A flux function may take all axes at once, because transverse terms need the slopes of each.

| program | without tables | with |
|---|---|---|
| `nudge_vortex`, 512^2 cells in 64^2 patches, 1,536 steps | 66.9 s | 9.2 s; 5.5 s with `-fno-trapping-math` |
| The shock tube, 16 roots of 32^2 cells, 200 steps; also with a branch-free HLLC flux and AVX2 | 15.0 s | 2.5 s |
| Euler with minmod slopes, thousand cycles a task at 32^3 and 16^3 | 4,274 and 543 | 4,243 and 595 |
| The same, with both face states, pressures and sound speeds in a table of 16 components | | 7,861 and 900 |

AMReX 27.01's `Advection_AmrCore` takes 19.2 s for the vortex on that grid and step count. It is the same scheme, but not the same program: it evaluates the
stream function in each cell, and `nudge_vortex` once per row and column. Their answers were not compared.

A table pays if the value is expensive. A minmod slope is 6 operations, which is no more than storing and loading it. So the Euler benchmark has no table.

g++ moves the two sides of an upwind choice into branches, and then may not evaluate both, since that could trap. `-fno-trapping-math` lifts this and
changes no value. `nudge::nudge` does not set it, because applications may enable traps.

## A second copy for AVX2

| option | result |
|---|---|
| `-march` in the examples' build. | Their binaries would not start on older processors, and users' programs would gain nothing. |
| A copy of each loop. | Not built. The loop would leave its kernel, and a captured running total or constant would become a memory access. |
| A flattened copy of every kernel. | Not built. A kernel may call a large header-only library. |
| **A flattened copy of each flux function, and of a kernel on request.** | Edge's fluxes along x and z take 0.63 and 0.56 of their time, relative to the copies in the same run. Compiling `edge.cpp` takes 22 s in place of 13. |

The copy has no FMA, so results are equal on every node. There is none with `-ffast-math`, where the width would change a sum. No machine with AVX-512
was at hand, so there is no third copy.

## The edge example

Milliseconds in 16 steps of `cluster.toml`. The second column has the library's changes and the unchanged example.

| | before | library | and the example |
|---|---|---|---|
| fluxes along x and z | 7,700 | about 4,600, scaled from 4 steps | 3,730 |
| flux along y: five calls of a lambda in place of a loop over components, which had never vectorized | 3,390 | unchanged | 880 |
| sources: sampled in one plane, as they do not depend on z | 2,830 | unchanged | 570 |
| volume weights | 2,980 | 2,260 | about 200 |
