# The test of the pressure broke symmetries, and missed a second fluid

**Found by** a model tester, in a review of [that test](sheared-gas-loses-pressure.md). Partly open.

**Symptom.** A circular dam break in shallow water, or an acoustic pulse, lost its mirror symmetry by up to 7e-3 on two levels. Before, it was
symmetric to 4e-16. Fast gases that had been positive got a negative pressure in the second of two fluids, or with the momentum first.

**Cause.** A component counted as a density or an energy if it was positive. So a momentum counted on one side of a mirror, and not on the other.
The order of the components also favored one axis. And a first fluid in the usual order removed the layouts of all other components.

**Fix.** Densities and the energy count by their magnitudes, if they have one sign. Up to 5 components are searched in all orders, which treats
the axes alike. With more, a fluid after the first keeps its layouts.

The first table counts asymmetries above 1e-10 in 180 random programs each: discs, pulses and slabs, Heun's method with or without a subcycle,
and fixed or changing levels. Euler and MHD programs stayed symmetric to 2e-8 in all three.

| system | before the test of the pressure | with it | now |
|---|---|---|---|
| acoustics, 3 components | 0 | 17 | 0 |
| shallow water, 3 components | 0 | 29 | 0 |
| shallow water and 3 tracers | 1, of 8e-8 | 4, up to 1e-3 | 4, up to 2e-3 between the axes |

The second counts the negative pressures in one refinement of 1,000 random gases of sine waves, at up to Mach 30 with a steep shear. In
parentheses are those that were positive before.

| components | before | with the test | now |
|---|---|---|---|
| density, momentum, energy | 115 | 112 (0) | 112 (0) |
| momentum, density, energy | 115 | 124 (12) | 112 (0) |
| momentum, energy, 2 species | 118 | 126 (8) | 118 (0) |
| two fluids, one after the other | 244 | 263 (20) | 243 (0) |
| two fluids, interleaved | 244 | 256 (13) | 256 (13) |
| momentum, density, energy, 3 tracers | 115 | 121 (6) | 121 (6) |
| an energy that includes gravity | 116 | 116 (3) | 116 (3) |

**Open.** With 6 or more components, the last three rows stay, and a field that is no gas can lose the symmetry between its axes by a truncation
error. All orders of 6 components are 600 layouts, against 110 for 5. A fit with the squares of all components needs no order, but has 7
unknowns for 4 components, and a halo often has 10 cells. Neither was built.

**Why the rule stays for such fields.** Undoing it would make the mean error beside noise 3 to 15 times as large on 64 cells per wave, in any field.
What remains takes a gas so poorly resolved that 12% to 24% of them fail anyway. And noise of 1e-15 already broke the symmetry of these
programs by up to 4e-2 before.

**Cost.** These are the instructions of a whole subcycled run on two levels with 16 x 16 cells per patch, and a flux function compiled with `-O1`. They
are relative to the build before the limiter by correlation and the sign repair, on a fixed mesh and with a regrid every 4 steps.

| system | with those two changes | with their three fixes too |
|---|---|---|
| Euler, 4 components | +1.6%, +0.3% | +1.7%, +0.4% |
| Euler and a tracer | +1.9%, +0.5% | +2.0%, +0.6% |
| MHD, 8 components | +2.0%, +2.2% | +2.6%, +2.6% |

The blob and edge examples and `nudge_flux_euler` do not use the common limiter, and keep their digests. With the two changes, the first two took 0.07% more and
0.11% fewer instructions. The last takes 4.0 to 4.1 s of CPU for 6 steps, against 4.0 to 4.3 s before.

**Tests.** `KeepsTheSymmetriesOfAVectorAmongScalars`, `KeepsAPositivePressureInEveryOrderOfFiveComponents` and
`KeepsAPositivePressureInASecondFluid` fail without the fix. `KeepsTheSymmetryBetweenTheAxesWithSixComponents` and
`KeepsAPositivePressureInTwoInterleavedFluids` are expected to fail.
