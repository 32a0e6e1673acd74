# Open: a beam in a subcycle deposits unevenly between levels

**Found by** a model tester. A uniform beam that deposits and then moves gives 0.75 in the first fine cells, and 1.125 in the first coarse cells behind them.

**Cause.** The tester blamed the late handover of particles, but no handover helps. A particle deposits at the start of each move, so on average v dt / 2 behind its path.
That distance differs by v dt / 4 between two levels. Take a window around the face at which the beam enters the finer level: each particle's fractions add up to 1, and its deposits
before the window are shifted further back than those after it, so the window lacks n v dt / 4 per step. The missing amount lies at the opposite face of the level.
No local rule can conserve the amounts and fill that gap.

A NumPy model in one dimension, which reproduces the tester's figures, gives the source of a uniform beam at half a coarse cell per step, and the total for a bunch that enters the
fine level. Both should be 1.

| option | source | total | verdict |
|---|---|---|---|
| As built. | 0.75 to 1.125 | 1 | |
| An entering particle is handed over at the midpoint. | 0.875 to 1.125 | 1 | It moves the gap. |
| Copies of entering particles deposit in the second fine substep, as for a density in AMReX. | 1 | 1.0625 | The field gains what no particle has lost. |
| Coarse deposits are shifted along the move, to the mean position of the finest substeps. | 1 | 1 | `add` does not know the particle or where on its move a position lies, and would no longer deposit at that position. |
| Coarse patches repeat their particle kernels with the finest substep. | 1 | 1 | 2^levels times the work. `get_step_fraction()` would differ between the kernels of one substep, so a kernel that takes a substep's amount from a field would silently take it several times. |
| The kernel deposits at the middle of its move. | 0.984 to 1.016 | 1 | Only the program can do that. |

**Attempt.** The fourth row was then built. `update_particles` held back the deposits of its function, projected each on the particle's move, and split it
among the substeps of the finest level. The table has the range of the source with two levels. Three levels give the same.

| kernel | as built | with the split |
|---|---|---|
| Deposits, and then moves. | 0.75 to 1.125 | 1 |
| Moves, and then deposits. | 0.875 to 1.19 | 1 |
| Deposits at the middle of its move. | 0.984 to 1.016 | 1 |
| Deposits in one kernel, and moves in another. | 0.75 to 1.125 | 0.75 to 1.125 |
| Uses `add_to_cell`. | 0.75 to 1.125 | 0.75 to 1.125 |
| Splits each move itself, and deposits in each part. | 1 | 0.94 to 1.12 |

One particle at the center of a cell then gave that cell 0.875 of its amount, or 0.81 with three levels. The first three programs took 15 to 45%
longer, in one run each. So the split fixes one form of kernel, and makes a correct one wrong, because the library cannot tell a sample of a path from a
position that the program means. It was dropped.

No fix keeps the documented meaning of a substep and of `add`. The gap is the error of the program's own first-order quadrature, and the manual advises
the last row, which is exact.

**Tests.** `OfABeamAreEvenInASubcycle` is expected to fail. `OfABeamAtEachFinestSubstepAreEvenInASubcycle` and
`OfABeamAtTheMiddleOfTheMoveAreNearlyEvenInASubcycle` cover the advice.
