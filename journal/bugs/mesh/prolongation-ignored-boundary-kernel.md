# The limited prolongation ignored boundary kernels

**Symptom.** A boundary layer 2 cells wide had an error of 0.098 after a refinement if a boundary kernel set its wall value, and 0.013 if
the `wall` function set the same value. Ghost cells from a coarser neighbour had 0.050 to 0.059 with a `halo_width` of 3 or 4.

**Cause.** [The fix for wall functions](prolongation-ignored-wall.md) left out kernels, because they read other fields and scalars.

| option | result |
|---|---|
| A better one-sided estimate. | Impossible: [two profiles with equal coarse cells](limited-prolongation-at-walls.md) need different children, one for accuracy and one for its bound. |
| The coarse sender of a halo runs the kernel. | Rejected on paper. It sends before it has its own ghost cells and before its interior tasks finish, so this needs a second round of messages in every step. |
| The fine receiver runs the kernel for the coarse patch. | Rejected on paper. It lacks the inputs there, and sending them enlarges every halo. |
| **Regrids: the refining patch runs the kernel.** | Chosen. Alone, it gives 0.013 in regrids, and leaves 0.050 in wide halos. |
| **Halos: the slope comes from the fine cells at the same wall.** | Chosen. Alone, it gives 0.010 in all halos, and leaves 0.098 in regrids. |

**A wrong guess.** I expected all halos to be affected. Those of width 1 and 2 already had 0.010: the limiter takes the slope of a coarse
cell from the fine cells that touch it. The fix lets the deeper cells at a kernel's wall use the same fine cells. They are values of the
field, so the bounds hold. With `corner_ghosts`, all patches that share a ghost cell must see those fine cells. That holds except for a
`halo_width` of exactly half of an extent of 6, 10, 14 and so on, whose outermost coarse cell is therefore left to the extrapolation.

**Inputs in a regrid.** The kernel sees the fields and scalars of the end of the step. A temporary input was freed after its last reader, which
silently disabled the fix (two tests fail without the change to the liveness), so it now lives to the end of the step. If the step has not
written it, or the ghost value is not finite, the extrapolation remains. The field's own first layer of ghost cells is exact. Deeper ones,
corners and those of inputs repeat the nearest cell, which matters only to a kernel with a stencil along the wall, and saves an exchange.

**A reused input.** The first version ran the kernel on whatever its inputs held. A model tester overwrote a temporary input with another
quantity after its last use at the wall, and a kernel that validates its input threw in 226 of 1,500 random programs. Now the kernel runs in a regrid
only if each write of an input that can reach the regrid can also reach a reader of the ghost cells of the field or of its stages. Otherwise the
extrapolation remained at first, and a model tester measured an error of 0.155 instead of 0.013. Now a kernel that runs the boundary kernel copies such an input,
in regrid steps and on patches at that wall, and the regrid reads the copy.

**Limit.** Across a connection with a twist-shift or a transform, and with `corner_ghosts` in patches of 2 cells, a halo has no fine cells
in its frame. It then only extrapolates at a kernel's wall, as it does toward the face itself.

**Cost.** No message changes. A refining patch at a kernel's wall copies the field and its inputs once more.

**Tests.** `BoundaryKernelSlope.*` and `LimitedProlongation.UsesTheGhostValueOfABoundaryKernel`. The numbers above are from the first,
with each part of the fix disabled in turn.
