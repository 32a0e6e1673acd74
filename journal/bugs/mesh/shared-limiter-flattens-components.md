# The common limiter flattened unrelated components

**Found by** a model tester of upgrades. An earlier version of the edge example, without `limits_components_separately`,
gave a current that differed by 56%.

**Study.** That program with a fixed refined region, to a time of 2.4, against a uniform mesh of 8 times the resolution.
The table has the largest errors of the density and the parallel velocity, relative to their maxima.

| limiter | resolution 1 | 2 | 4 |
|---|---|---|---|
| common | 1.4e-3, 1.3e-2 | 1.2e-3, 9.8e-3 | 1.0e-3, 3.7e-3 |
| separate | 8.8e-4, 8.1e-3 | 2.3e-4, 2.0e-3 | 5.7e-5, 4.9e-4 |
| `kQuadratic` | 8.9e-4, 8.1e-3 | 2.2e-4, 2.0e-3 | 5.7e-5, 5.1e-4 |

So the separate limiters are right. With the common one, the density hardly converges, presumably because a rough
current removes its slopes.

**Failed attempt.** When a cell first needs its limiter, the prolongation tests all its coarse cells for a linear relation, and
limits separately if there is none. The default then gives the separate limiters' bits in all three runs.

The [earlier fix](limiter-broke-sums-of-components.md) rejected this on paper, for two reasons. One stencil of smooth
data has a low rank, but a halo or a patch has enough cells. And a threshold that is relative to the variation amplifies
the drift of a sum in nearly uniform regions. So a relation also counts with a residual of 1e-6 of the values, which
rounding never reaches.

**Limit.** Values that several patches compute must agree, so face fields and corner ghosts keep the common limiter. So
does a region in which one component varies by between 1e-13 and 1e-6 of itself. A relation that is already wrong by
more than about 1e-4 of the variation is no longer kept.

**Cost.** n^2 / 2 products per coarse cell of a halo or refinement in which something is limited. The common limiter is
then usually saved. Not timed.

**Open.** That attempt [gave fast flows a negative pressure](separate-limiters-break-pressure.md), and was undone. Commit
e21cf076 has its code.

**Test.** `LeavesUnrelatedComponentsAlone` is expected to fail.
