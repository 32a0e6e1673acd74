# The limiter by roughness gives some fast, sheared gases a negative pressure

**Found by** a model developer, in 4 of 15,000 random gases, while [fixing the common limiter](shared-limiter-flattens-components.md). A
model tester then found a smooth case.

**Symptom.** A gas has a pressure of 1, Mach 25, and a transverse velocity that changes by up to 3.6 sound speeds per cell. Its field has no
`is_admissible`. After one refinement on 3 nodes, the smallest pressure is -0.10. At 3b5c6a5 it is 0.10.

Of 5,714 such gases of sine waves, at Mach 4 to 34, 3,023 get a negative pressure. All but 2 of those do so at 3b5c6a5 too.

**Cause.** The limiter acts on the conserved components, and knows no pressure. A rough transverse momentum now has its own limiter, so the
other components keep their slopes, where the common limiter flattened the whole cell. The other file has the thresholds that were tried.

**Fix.** No threshold on roughness can work, because the pressure is quadratic in the momentum, and a momentum of both signs has no
linear correlation with the energy. So `gas_layouts.cpp` tests the result. It lists the ways to read consecutive components as
densities, momenta, a magnetic field and a total energy with a positive internal energy in all coarse cells of the halo or patch.
If an own limiter takes that energy clearly outside its range there, and outside that of the common limiter's children, components
return to the common limiter, the roughest first. The last step is the common limiter, so in consistent units a child stays
positive if it is with that. For other units, as with a density of particles, the factors of the two terms are fitted.

**Options.** 6,000 random gases as in the other file, a quarter each with two species, a magnetic field and a tracer. The common
limiter makes 591 negative. The table counts those that only the rule makes negative, and in parentheses those whose minimum falls
by another 0.1. All rows but the first have the [third rule](shared-limiter-flattens-components.md#third-attempt-by-correlation) of the limiter.

| test of the result | consistent units | density times 1,000 |
|---|---|---|
| none, with the former rule | 2 (9) | 2 (8) |
| none | 34 (139) | not run |
| half of the cell's own internal energy, with factors of 1 | 0 (75) | 24 (116) |
| 0.9 of the smallest in the halo, also with factors that explain 90% of the variance | 0 (0) | 3 (17) |
| the range, also with factors that explain 50% | 0 (0) | 2 (4) |
| **that, with whole vectors only** | 0 (0) | 2 (10) |

A layout with only a part of the momenta broke the symmetry of a 3D gas by 5e-5. In all, 578 and 581 are negative now. The largest factor for which all coarse cells are positive needs no fit, but makes any data a gas
without pressure in one cell. It was not built. Of 16,000 further gases in consistent units, none is negative only with the final rule.

**Limit.** A gas in another order of components, or with other terms in its energy, has the second row.
[A later fix](gas-layouts-break-symmetry.md) recognizes more orders. Gases that the common limiter
makes negative mostly stay so. Only `is_admissible` knows the pressure.

**Cost.** A halo or refinement in which a component keeps its own limiter reads its coarse cells once per layout. The other file has the times.

**Tests.** `KeepsAPositivePressureInARefinement` and `KeepsAPositivePressureIfTheDensityCountsParticles` fail without the fix.
