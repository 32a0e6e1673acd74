# A cell field b that nearly vanishes at a wall converges slowly

**Found by** a model tester of documented limits. With b = 0.01 + x and Neumann walls, the order is 1.0 to 1.3 from 16
to 128 cells. The bug is open.

**Cause.** I first suspected the extrapolation of b to the wall. A NumPy model with the exact b at the wall has the same
orders: 1.15, 1.38, 1.59, 1.76, 1.86 and 1.93 from 16 to 1,024 cells. The error is that of the harmonic mean at the
inner faces, which is large until b changes little per cell.

**Attempt.** Arithmetic means make the model exact, and so would a limited linear reconstruction of b. But a ramp of
cell values is also a valid layered material, for which the harmonic mean is exact and documented. Programs rely on it
to match their own fluxes. The values cannot tell the two apart, so a smooth b of this kind must be given on the faces.

| mean at a face | error for b = 0.01 + x at 16, 32, 64, 128 cells | resistance of 16 layers with those values | of layers 1, 10, 100, 1000 |
|---|---|---|---|
| harmonic | 1.7e-2, 7.6e-3, 2.9e-3, 9.6e-4 | exact | exact |
| harmonic, of a minmod reconstruction | below 1e-13 | 7% too low | 62% too low |

**Test.** `IsOfSecondOrderIfACellFieldBNearlyVanishesAtTheWall` is expected to fail.
