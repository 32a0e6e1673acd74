# The limiter by roughness gives some fast, sheared gases a negative pressure

**Found by** a model developer, in 4 of 15,000 random gases, while [fixing the common limiter](shared-limiter-flattens-components.md). A
model tester then found a smooth case. Open.

**Symptom.** A gas has a pressure of 1, Mach 25, and a transverse velocity that changes by up to 3.6 sound speeds per cell. Its field has no
`is_admissible`. After one refinement on 3 nodes, the smallest pressure is -0.10. At 3b5c6a5 it is 0.10.

Of 5,714 such gases of sine waves, at Mach 4 to 34, 3,023 get a negative pressure. All but 2 of those do so at 3b5c6a5 too.

**Cause,** by reading. The limiter acts on the conserved components, and knows no pressure. A rough transverse momentum now has its own limiter, so the
other components keep their slopes, where the common limiter flattened the whole cell. The other file has the thresholds that were tried.

**Test.** `KeepsAPositivePressureInARefinement` is an expected failure. `KeepsAPositivePressureWithIsAdmissible` has the remedy.
