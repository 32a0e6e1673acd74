# The elliptic solver and the operations along axes

## The problem

The blob's BiCGStab had no coarse grid across patches. Poisson took 181 to 528 iterations from 512^2 to 2048^2, each with two
global sums, where AMReX's MLMG takes 11 or 12 cycles. Its Laplacian used interpolated ghost cells, so fluxes did not match
across levels. On a refined periodic mesh a source of mean zero was then outside the operator's range, and the solve diverged.

A message between machines takes 1 ms, and a sweep over a patch about 10 us. So the aim was few exchanges per solve.

## The cycle

A numpy model: periodic Poisson on 256^2 or 512^2, patches of 64^2 coarsened to 4^2, an exact solve there, red-black sweeps
with frozen ghost cells, and GCR with one stored direction. Latencies include the gather and the reply.

| cycle | latencies per cycle | cycles to 1e-10 |
|---|---|---|
| V(1,1), an exchange after each sweep | 10 | 10 |
| V(0,2), one exchange per level, constant prolongation | 6 | 30 or more |
| the same with linear prolongation | 6 | 16 |
| **and a second exchange on the finest level** | 7 | 13 |
| the same without a stored direction | 7 | 16 |
| a second exchange on the two finest levels | 8 | 11 to 12 |
| the chosen one, without the exchange on one coarse level | 6 | 16 to 17 |
| one exchange per level, and the first ghost layer is also relaxed | 6 | 10 |
| no exchange between levels, with an overlap of 2, 3 or 4 cells at each | 3 | 15, 12, 10 |
| the same without the sources in the overlap's corners | 3 | 30 or more |

Over-relaxation, a third sweep, linear restriction, and ghost cells that follow a share of their cell's change gained nothing.

The overlapping cycles need the fewest latencies. They were not built: they need the neighbour's coefficients at the patch's
own resolution, and the deep overlap also its corners, and neither exists at a change of level or an X-point. For uniform
meshes on a slow network, the deep overlap is the next thing to try.

The inner products go up the gather tree with the restricted residual and image, from which the root forms the next coarse
residual. So a cycle has no reduction. The built solver needs 10, 12, 12, 13 and 13 cycles from 256^2 to 4096^2. At 1024^2 its
solution, of size 1e-3, differs from MLMG's by 6e-15, and has a residual of 5.7e-11 under MLMG's operator.

## The gathered level

Merging patches geometrically needs cases for odd root counts, mixed levels and connected roots. Algebraic multigrid on the
gathered matrix needs none. A second algebraic cycle saved no outer cycle on the Poisson benchmark, so there is one.

A receiver must name its senders, and a patch knows only its links. A reduction with one element per patch would be quadratic.
So the reduction has one element per cluster of roots and elects its leader, which finds the members by following the links
in their messages.

## What failed

- **Exact series conductances.** With a disc of b = 1e4, the residual stayed at 0.82 for 200 cycles. Bounding a coarse cell's
  inner conductance from below by those of its faces gave 34 cycles. Factors from 0.3 to 1 on that bound gave 34 to 38.
- **Dropping the stored directions after any fast cycle.** The same problem took 38 cycles, and 20 with all directions kept.
  They are now dropped only while nearly all cycles are fast.
- **Line smoothers within a patch**, for an anisotropy that changes direction. Semi-coarsening cannot serve both directions.

| cycles at 128^2 | b_x / b_y from 0.1 to 12 | 1e-2 to 1e2 | 1e-4 to 1e4 |
|---|---|---|---|
| point smoother | 26 | 58 | over 400 |
| zebra lines within each patch | 21 | 50 | over 400 |
| start again with all cells gathered, after a stall | 26 | 58 | 40 |
| gather at once if the survey finds no axis that is strong throughout | 26 | 8 | 7 |

The last two are both used, since the survey's means over quadrants miss thin layers. They are serial. Distributed algebraic
multigrid would remove that limit.

## Speed

[Another entry](figures-before-0.2.md#elliptic-solves) has the times. Earlier comparisons flattered this solver: conda-forge's OpenMP build of MLMG takes
twice as long as an MPI build at 1024^2, and an MPI build with `-march=native` 2.7 times, because g++ 12 compiles its smoother to masked gathers.

At 1024^2 with patches of 256^2, tasks took 15 of 55 ms on 16 nodes. Single runs or pairs, in ms per solve:

| change | case | before | after |
|---|---|---|---|
| Both colours of a sweep in one pass, vector updates by strip, AVX clones | CPU time of `reference`, busy machine | 278 to 354 | 247 to 288 |
| Early flushes, paid from at most 1 ms of recent idle time | 4 nodes | 144 | 102 to 113 |
| An idle pinned node polls for 2 ms before it sleeps | 16 nodes | 56 | 37 |
| | the same with patches of 64^2 | 93 | 71 |

A trace showed the need for the second. Messages left a node only when it became idle, so the root's replies waited for its own updates, and neighbours
took turns. The third removes the interrupts that wake sleeping cores; the kernel had 40% of the CPU time. Polling for 0.3 ms gave half the gain. On a core that
another program uses, polling was 3 times slower, so it stops for 100 ms after losing the core.

No gain: a smoother that computes both colours and blends them; gathering at 1,024 cells; relays above 64 patches; 12 other
distributions of half sweeps around the exchanges, with and without over-relaxation (10.9 to over 15 cycles, against 10.8).

Half of MLMG's time is missed, and with patches of 64^2 so is its time. There, tasks take 25 of 80 ms, the root's serial work 12, and the runtime a third.

Single runs at 1024^2 with patches of 64^2, on an earlier engine:

| variant | ms |
|---|---|
| gather at 256 cells | 132 |
| gather at 1,024 cells, with malloc keeping freed memory | 111 |
| at 1,024, with relays above 16 patches | 110 |
| at 1,024, with a second exchange on two levels | 115 |
| at 1,024, with two algebraic cycles | 106 |

On a busy machine, `-O3` saved 10 to 20% of the CPU time of a problem that fits the cache, and nothing measurable at 1024^2.
The build enables only its vectorizer, since g++ 12 then warns falsely in fmt.

CPU time of `reference`, in single runs on that machine: the blob's `benchmark.toml` fell from 95 s to 3.3 s for 4 steps, and
its defaults from 2.2 s to 0.7 s for 30. Both include this release's other changes to the mesh library.

## Fewer rounds

Planes that are refined along one axis only need 17 to 29 cycles of about 5 latencies. But a field-aligned grid has its toroidal axis within one patch.
If the coefficients are uniform along it, a Hartley transform leaves one line per mode, which the line solver handles across levels. The
ends travel with the survey, so the test for uniformity costs no round trip. The result equals multigrid's to 1e-10.

The root of a line solve received 64 KB from each of up to 100 patches. Eliminating ends on the way up the tree is not exact, because interpolation couples
lines across levels. Slices along an unrefined axis are independent, so each has its own root. [The edge example](edge-example.md#on-separate-machines) has the joint gain.

## Lines

At a change of level a coarse line meets 2 or 4 fine ones. Coupling each to the coarse value would be first order, and would
diffuse across the lines. So that value is interpolated between adjacent lines, and the root iterates on those terms with one
factorization. The observed order is 1.9 to 2.0 in the maximum norm.

Five operations along alternating axes, in whole `reference` runs with patches of 8^2:

| roots | sums | with one root in 16 refined | tridiagonal solves | with one in 16 refined |
|---|---|---|---|---|
| 4,096 | 0.4 s, 52 MiB | 0.4 s, 77 MiB | 0.6 s, 62 MiB | 0.8 s, 77 MiB |
| 16,384 | 0.9 s, 157 MiB | 2.4 s, 194 MiB | 1.3 s, 200 MiB | 2.3 s, 247 MiB |

Five reductions with one element per patch took 15 s and 5.4 GB at 16,384 patches.
