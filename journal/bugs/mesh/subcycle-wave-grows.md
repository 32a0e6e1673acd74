# An undamped wave grows in a subcycle

**Found by** a model tester of the numerics. Centered fluxes with the Stormer-Verlet method grew to 1e8 in 1,500 steps,
at half their stability limit. The bug is open.

**Cause.** A NumPy model in one dimension gives the eigenvalues of a whole step. Without a subcycle the scheme is
neutral, so any energy that the coupling adds is never removed. The coarse patch must finish its stages before the
second fine substep, so its stages use other fluxes at the face than its final correction, and the step is not
reversible.

| coupling | growth per step at a Courant number of 0.25 | 0.5 | 1 | 1.5 |
|---|---|---|---|---|
| no subcycle | 0 | 0 | 0 | 0 |
| as built | 2.3e-3 | 8.6e-3 | 2.8e-2 | 4.1e-2 |
| each update corrected with the first fine substep | 3.4e-5 | 5.4e-4 | 8.4e-3 | 4.3e-2 |
| both levels repeated until their fluxes agree | 0 | 0 | 0 | 5.1e-3 |

These have the central slopes of `kLimited`. As built, `kQuadratic` reaches 3.9e-2 at a Courant number of 1.

**Attempts.** The third row was built. It only slows the growth, and [lowers the order](subcycle-first-order-stages.md).
The fourth is an implicit coupling of the levels: it repeats every kernel at a level face many times per substep, and
with `kConstant` it is unstable from a Courant number of 0.5. Dissipation that the library adds would need the wave
speed, which it does not know. The manual now says that a subcycled scheme needs dissipation.

**A filter.** I then tried dissipation without a wave speed: after each substep, a conservative fourth difference with a
fixed factor in the 4 cells on each side of the face. In a second model, which grows by 1.7e-3 to 4.2e-2 as built, a
factor of 0.075 stops all growth at these Courant numbers. One cell on each side needs a larger factor. But the
filter acts per substep, whatever dt is. The error of a wave of 48 cells after a quarter period:

| Courant number | 0.5 | 0.05 | 0.005 |
|---|---|---|---|
| as built | 4.8e-3 | 5.0e-3 | 5.0e-3 |
| filtered | 8.1e-3 | 3.0e-2 | 7.5e-2 |

It also turns a step from 0 to 1 into one from -0.075 to 1.075. Every subcycled program would pay that, so it was not built.

**Test.** `KeepsAWaveWithoutDissipationBounded` is expected to fail.
