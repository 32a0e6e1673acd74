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

## First attempt: by relations

When a cell first needs its limiter, the prolongation tests all its coarse cells for a linear relation, and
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

That attempt [gave fast flows a negative pressure](separate-limiters-break-pressure.md), and was undone. Commit e21cf076
has its code.

## Second attempt: by roughness

**Cause.** I printed the cells in which the density lost its slope. In each, two or three of vorticity, velocity and
current had extrema that no common bias fits, so the common factor was 0. Their second differences were as large as their
values, and the density's were 1e-3 of its own.

One cell cannot tell that from a relation: along one axis, any three components have a linear one. But a gas gives a
second sign. Its energy has one sign, and contains every term that matters for the pressure, so a rough momentum or field
makes the energy rough too, unless that term is small.

**Fix.** The common limiter runs first. A component is *flattened* if that changes a slope by more than its largest second
difference, which no bias does. Only then does the cell ask whether components are *independent* in its halo or patch:
there is no relation as in the first attempt, and a fit by the others misses 30% of a component of one sign, which could
be a partial density. With the roughness as the second difference over the value:

1. An independent component of both signs gets its own limiter if it is 8 times rougher than all of one sign.
2. The rest is split at a factor of 50 in roughness, if all above it are independent.
3. If a component is still flattened, the common result stays.

**Options.** The edge study has another refined region than the one above. The gases are random: Mach 1 to 40, with
fronts, noise and shocks, a third with two species and a third magnetized, without `is_admissible`. The common limiter
itself gives a negative pressure in 17% of them, and keeps the pressure, which is about 1, above 0.4 in 78%. *Worse* counts
those of the latter whose minimum falls by another 0.1, and *negative* all that only this rule makes negative.

| rule | edge: error of the density at resolution 1, 2, 4 | gases | worse | negative |
|---|---|---|---|---|
| common | 1.1e-3, 1.3e-3, 1.2e-3 | | | |
| separate | 8.6e-4, 2.2e-4, 5.1e-5 | 15,000 | 5,354 | 2,093 |
| split where one relative variation is below a quarter of the next one's square | 1.1e-3, 1.3e-3, 9.7e-4 | not run | | |
| that, rule 1 with a factor of 30, and its mirror image for smooth components | 1.1e-3, 1.1e-3, 2.1e-4 | 3,000 | 38 | 3 |
| rule 1 alone, with a factor of 3 | 9.1e-4, 2.3e-4, 5.3e-5 | 3,000 | 42 | 9 |
| rules 1 and 2 | 1.1e-3, 3.0e-4, 1.1e-4 | 15,000 | 45 | 7 |
| **rules 1 to 3** | 1.1e-3, 7.5e-4, 1.1e-4 | 15,000 | 20 | 4 |
| rules 1 to 3 with a factor of 16 | 1.1e-3, 9.2e-4, 1.6e-4 | 15,000 | 12 | 3 |
| rule 3 at a quarter of the second difference | 1.1e-3, 9.5e-4, 9.8e-4 | 15,000 | 17 | 3 |

The third row was my wrong guess. Its threshold follows from the error that the common limiter has anyway, but a smooth
component near its zero bridges every gap in the variation. At resolution 8 the chosen rule differs from separate limiters
by 2e-5 in the density. The shipped example sets `limits_components_separately`, so it has the second row.

The 4 gases have Mach 12 to 38, and a transverse velocity that changes by about 2 sound speeds or more per cell. The common
limiter kept them positive by flattening the whole cell.

**Cost.** A limited cell copies its components once. A halo or refinement with a flattened cell takes n^2 / 2 products per
coarse cell, and such a cell is limited twice. Not timed.

On a coarse mesh the roughness differed too little, and the flattening stayed.

## Third attempt: by correlation

A [test of the pressure](sheared-gas-loses-pressure.md) now follows the limiter, so it can release more. A component is *uncorrelated*
if the fit by the others misses 30% of it. If all are, each keeps its own limiter. In a flattened cell, each uncorrelated one does,
whatever its roughness. A relation among other components no longer prevents that, unless the component is so small that it could
hide in the tolerance of that relation. [A small weight hid it too](limiter-breaks-weighted-sums.md).

**Options.** 240 random fields with 1 to 3 smooth components, beside 1 to 3 of noise, steps or short waves. The table has the geometric
mean of the smooth components' mean error at 64 and 256 cells per wave. The last column counts the gases of 6,000 that the rule
would make negative if the test of the pressure did not recognize them.

| rule | beside noise | beside steps | beside short waves | gases |
|---|---|---|---|---|
| separate | 3.2e-4, 1.9e-5 | 3.4e-4, 2.0e-5 | 3.0e-4, 1.8e-5 | 646 |
| common | 2.4e-3, 3.2e-4 | 4.0e-4, 2.2e-5 | 2.0e-3, 7.2e-5 | 0 |
| second attempt | 1.1e-3, 3.9e-5 | 4.0e-4, 2.1e-5 | 1.2e-3, 5.7e-5 | 2 |
| that, and separate if all are uncorrelated | 4.9e-4, 3.0e-5 | 3.8e-4, 2.1e-5 | 5.8e-4, 5.1e-5 | 14 |
| **that, and each uncorrelated one in a flattened cell** | 3.8e-4, 2.4e-5 | 3.7e-4, 2.1e-5 | 3.9e-4, 4.0e-5 | 34 |
| that, and a split at a factor of 8 in roughness without an exact relation | 3.8e-4, 2.4e-5 | 3.7e-4, 2.1e-5 | 3.7e-4, 2.4e-5 | 119 |
| each without an exact relation in a flattened cell | 3.8e-4, 2.4e-5 | 3.7e-4, 2.1e-5 | 3.6e-4, 2.2e-5 | 233 |

The last row also made 8 recognized gases in other units negative, instead of 2. A negative pressure is worse than a flat cell, so it lost.
The rows have a test of the pressure that also took parts of vectors. With the final one, the chosen rule has 3.6e-4 and 2.2e-5 beside noise.

**Cost.** Every halo with a limited cell is now classified. A 3D program that only exchanges halos, with 5, 12 or 30 components of waves or
positive noise, takes 1.0 to 2.2 times its former CPU time in two runs. The worst case is 12 components of noise.

**Open.** The largest error is still of first order in single cells: in 39 of the 70 fields beside noise, 14 of 86 beside steps, and 81
of 84 beside short waves. With separate limiters, 7, 5 and 10 miss that criterion. A halo of 10 cells is correlated by chance, and positive noise
is often a valid gas whose pressure an own limiter would make negative. The same data can be either, so no rule on the data alone can
serve both. Face fields, and the corners of fields with `corner_ghosts`, keep the common limiter.

Rounding noise counts as a rough component too. A model tester added noise of 1e-15 to all components of a planar shock on two levels, with 4 or 8
cells per patch. The result then varied along the shock by up to 4e-2, before and after this attempt. Without the noise it is exactly planar.

The edge example on its default mesh, without `limits_components_separately`, also still differs from the separate limiters. After 30
steps that is 64% of the largest vorticity and 18% of the current, against 89% and 23% before, and 110% and 33% with the common limiter.

**Tests.** `LeavesUnrelatedComponentsAlone` and `KeepsTheSecondOrderInTheMeanBesidePositiveNoise` fail without the third attempt. The latter
asked for a ratio of 16 between two resolutions, which the large error of the coarse one gave. It now bounds both errors by 1.1 times that of
separate limiters. A model tester checked that replacement: the former test admitted fine errors of 4.3e-5 and 2.0e-4, and this one admits 1.5e-5. `KeepsTheSecondOrderInEveryCellBesidePositiveNoise` is expected to fail. The other tests of `common_limiter_test.cpp` guard
the relations and the pressure.
