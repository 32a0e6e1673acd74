# The limiter broke sums of components

**Symptom.** Three mass fractions had a sum that was off by 0.074 after a refinement.

**Cause.** Each component had its own limiter. A linear relation survives only if the children of all components are the same linear
function of the neighbours.

**Rejected on paper.** One factor for all central slopes is 0 wherever any component has an extremum, so the others are first order along
whole lines. Detecting relations from the rank of the stencil fails because smooth data is nearly of low rank, and any threshold
amplifies the drift of a sum in each regrid. Testing only for a constant sum misses charges and partial densities.

**Chosen.** A cell in which nothing is limited keeps its former values. Otherwise the components share a bias between the two one-sided slopes.
Every bias is exact for linear data, and one of them is flat at an extremum, so the other components stay second order. The common
factor is the last resort. `verification_test`, 3D Euler without subcycles, from 6 to 10 cells per patch, needs an order of 1.6:

| limiter | maximum error | order | symmetric to 1e-13 |
|---|---|---|---|
| Separate, as before. | 4.08e-3 | 2.51 | yes |
| Common bias, and one factor for the bounds in all axes. | 9.16e-3 | 0.94 | yes |
| If biases conflict, only the components that would leave their bounds count. | 9.15e-3 | 0.94 | yes |
| An excess over the bounds is taken mostly from that component's steepest axis. | 4.20e-3 | 2.46 | no: 5e-8 |
| A component's slopes along other axes widen its range along this one. | 4.16e-3 | 2.54 | yes |

The third row was a wrong guess: printing the cells with the largest loss showed corners of coarse patches, where one momentum lacks a
bound and scaled all slopes of all components by 0.4. In the fourth row, the likely cause was that the bias is a quotient of differences, which
amplifies the rounding errors of a component that hardly varies along an axis.

**Noise.** A component that varies by less than 1e-13 of itself is left out. Components are also split into groups at gaps of 1e13 in
magnitude, so that a momentum of 1e-17 flattens nothing, and fractions beside a density of 1e19 still keep their sum. The first version measured the
variation by the face neighbours alone. A component that differed only in a diagonal neighbour was left out while the others kept their
mixed terms, and 77 of 300 random meshes had a wrong sum. The smooth fronts of the first test never had that pattern.

**Cost.** `divide_cells` takes 10 million instructions before and after in 12 steps of the shock tube, whose level faces lie in uniform gas. In
6 steps of the edge example `limit_group` takes 8 of 987 million. `limits_components_separately` restores the former limiter, and the stencil
application sets it, because its components are unrelated.

**Limit.** Where two components have conflicting extrema in all directions in one cell, or one is unresolved, the others are first order there.

**Tests.** `CoupledComponents.*` in `level_transfer_test.cpp`.
