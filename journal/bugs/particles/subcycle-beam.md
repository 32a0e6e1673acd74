# Open: a beam in a subcycle deposits unevenly between levels

**Found by** a model tester. A uniform beam that deposits and then moves gives 0.75 in the first fine cells, and 1.125 in the first coarse cells behind them.

**Cause.** The tester blamed the late handover of particles, but no handover helps. A particle deposits at the start of each move, so on average v dt / 2 behind its path.
That distance differs by v dt / 4 between two levels. Take a window around the face at which the beam enters the finer level: each particle's fractions add up to 1, and its deposits
before the window are shifted further back than those after it, so the window lacks n v dt / 4 per step. The missing amount lies at the opposite face of the level.
No local rule can conserve the amounts and fill that gap.

| option | verdict |
|---|---|
| Copies of entering particles deposit in the second fine substep, as for a density in AMReX. | The field would gain what no particle has lost. |
| The library shifts deposits along the move. | It does not know where on the move a position lies, or which particle it belongs to. |
| Coarse patches repeat their particle kernels with the finest substep. | It would be even, at 2^levels times the work. But `get_step_fraction()` would differ between the kernels of one substep, so a kernel that takes a substep's amount from a field would silently take it several times. |

So no fix keeps the documented meaning of a substep and of `add`. These were judged on paper. The manual advises to keep such kernels outside the subcycle.

**Test.** `OfABeamAreEvenInASubcycle`, which is expected to fail.
