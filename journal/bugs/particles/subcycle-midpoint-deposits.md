# The midpoint halos of a subcycle lacked the deposits

**Found by** a model tester: a uniform source with diffusion gave 0.90 to 1.05 beside a face between levels.

**Cause.** Deposits are applied when the substeps of all neighbors have ended. The finer ones need the midpoint halos before that.

| option | verdict |
|---|---|
| Apply all deposits at the end of the subcycle. | Exactly uniform, but a fine level would feel its own deposits late, which can make a coupling unstable. |
| Apply the patch's own cells at once. | The cells at its edges would lack the eighth that the neighbors deposit. |
| An early exchange within the level. | Every coarse patch would pay its rounds, since it does not know whether its neighbor predicts. |
| Add an estimate for the midpoint only: the patch's amounts, with those beyond a face mirrored back. | Chosen. It is exact for an even density, and otherwise errs by the order of dt times the cell size. |

After a flux correction the particle kernels have not run yet, so the prediction runs them too, and restores the particles. It runs all up to the one that deposits, since an
earlier one may create or mark its particles. In a subcycle no cloud crosses to another level along an unrefined axis either: those amounts balanced only after the coarse substep.

**Cost.** Only for a deposit into a field whose ghost cells the subcycle reads, and only on patches with finer neighbors: a copy of that field, and after a flux correction a second
execution of the particle kernels with two copies of the particles.

**Tests.** `OfAUniformGasStayUniformInRandomPrograms` and `ReachTheMidpointHalosIfAnEarlierKernelCreatesTheirParticles`.
