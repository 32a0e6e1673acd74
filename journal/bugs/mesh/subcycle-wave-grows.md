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

**Reversible methods.** The literature has explicit local time stepping that conserves an energy: the recursive Verlet method of Piperno,
and the leapfrog method of Diaz and Grote, with the stabilization of Grote, Michel and Sauter. A third model has 12 coarse and 16 fine
cells. The table has the largest growth per step over 60 Courant numbers up to each limit, where 0 stands for less than 1e-7. The last
two columns are after 40 steps at 0.5.

| method | up to 0.25 | 0.5 | 1 | 1.5 | error of a uniform state | drift of the integral |
|---|---|---|---|---|---|---|
| Verlet, split by cells | 0 | 0 | 0 | 1.8e-2 | 0 | 9e-4 |
| that, with a flux correction | 5.1e-6 | 8.8e-5 | 1.7e-3 | 3.0e-2 | 0 | rounding |
| Verlet, split by faces | 0 | 0 | 3.6e-3 | 9.6e-3 | 4e-2 | rounding |
| that, with one more coarse cell on the fine substep | 0 | 0 | 0 | 0 | 4e-2 | rounding |
| leapfrog | 0 | 0 | 0 | 0.34 | not run | not run |
| leapfrog, stabilized | 0 | 0 | 0 | 0 | not run | not run |

A split is reversible because each part runs alone. A part that is conservative and keeps a uniform state must have the same flux through
every face, and so cannot end at a level. Each split thus loses one of two properties that every subcycled program has now, and the correction
that restores conservation restores the growth. The leapfrog method applies the wave operator, which is the product of two updates, to data that
is set to 0 on one level. That needs a linear equation of second order, and the library has only flux functions. So none was built.

**Test.** `KeepsAWaveWithoutDissipationBounded` is expected to fail.
