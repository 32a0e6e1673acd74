# An elliptic solve ignored `volume_weight`

**Found by** a model tester of documented limits. Implicit diffusion with a = 1 of a field weighted by the radius gained
87% in 5 steps.

**Cause.** The manual tells the user to multiply a, b and f by the Jacobian, and nothing noticed if they did not.

**First fix, which was not enough.** A solve failed if a was positive and constant along a solved axis on which the weight varies.
With a density that varied by 1% as a, the energy still grew by 139% in 5 steps.

**Why no check can settle it.** Let w be the weight. A program that omits it passes (a, b, f). A correct program for the material
(a / w, b / w, f / w) passes the same values. So the program must say which it means.

**Fix.** `EllipticProblem::weighting` is `kApply`, `kIncluded` or, by default, `kCheck`. The default accepts a patch on which w has no
effect, or on which a (or b, if a is 0) is proportional to it, and refuses all others. The weight is that of the solution or else of an
operand, since a potential is often unweighted while its source is weighted. A weight that varies only across the solved lines matters
too if that axis is refined: a coarse line then shares its flux among fine lines of different weights.

| option | why not |
|---|---|
| Always apply w. | Every program that followed the manual would get it twice, silently. |
| Always refuse without the option. | It breaks the programs with a = w, for which the answer is known. |
| Face weights from the mean of two cells. | For w = r^2 the face at r = 0 gets the wrong weight, and an extrapolation to a wall can be negative. |
| Face weights from a cell of size 0. | A cell mean such as ((r + h/2)^3 - (r - h/2)^3) / 3h becomes NaN. The size is 2^-16 h instead. |

**Not detected.** If a is proportional to w, a varying b and the source are taken to contain it too. A model tester's
conductivity of 1 + r without the radius gave a peak of 0.52 instead of 0.79. No check can refuse that and accept the correct b = r (1 + r), for the
reason above: it is the correct program for the conductivity (1 + r) / r. `IsRefusedIfOnlyAContainsIt` is expected to fail.

**Cost.** `kCheck` calls `volume_weight` once per cell and solve, `kApply` also once per face, and `kIncluded` never. Not timed.

**Tests.** `src/solvers/elliptic_weight_test.cpp`.
