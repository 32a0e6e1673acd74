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

[performance.md](../docs/performance.md#elliptic-solves) has the times. MLMG's time is beaten; half of it is missed. With 16
nodes and patches of 256^2, tasks take 19 of 69 ms at 1024^2, and 109 of 268 ms at 2048^2. Workers are idle for 55% and 43% of
the time: about 0.4 ms per exchange at 1024^2, which includes the root's serial work. Its cause is not confirmed. The guess
that idle virtual cores wake slowly was not supported: busy loops of idle priority on all cores made it 88 ms.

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
