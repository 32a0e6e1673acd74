# The axis sum of a positive field was negative

**Found by** a model tester of the mesh library. A pedestal near the edge of a coarse patch gave an integral of -0.065
on the finer lines.

**Cause.** The outermost cell of a tile took the limited slope of its neighbour, which does not bound it on the outer
side.

**Fix.** That cell has a slope only if the three nearest differences are within factors of 2 of each other. If a tile's
profile has one sign, the slopes of a cell are also scaled together so that each child keeps a quarter of its value.
Both keep the integral.

**Failed.** Comparing only two differences still overshot by 5% where the pedestal is centred on the second cell: three
cells of a tanh look linear there. Smoothness alone cannot keep a ramp positive that starts inside the outermost cell.
The adjacent tile's values are not available, since it may be in another gather tree.

**Cost.** A linear profile whose zero lies in the outer sixth of a tile's outermost cell is no longer exact in that
cell. It has the same samples as the ramp.

**Test.** `AxisSumOfASteepProfileStaysWithinItsRange` in `src/solvers/conditioning_test.cpp` fails at 48feb99 and passes
now, as does the original reproduction.
