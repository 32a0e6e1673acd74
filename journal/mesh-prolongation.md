# Prolongation by the sender

**Problem.** A fine patch needs ghost values from a coarse neighbour. Interpolating at the receiver needs coarse cells
from several neighbours, so corner messages even for a five-point stencil, or a second round.

**Chosen.** The coarse patch interpolates from its own cells and sends fine values. Every link then carries one message
that the receiver only copies. The price is a one-sided stencil at exactly the cells that halos come from.

A limited slope cannot be one-sided without creating new extrema, so `kLimited` has no slope across the edge. Smooth
fields get `kQuadratic`, applied one axis after another, which includes the cross terms. The blob's manufactured solution
on an adaptive mesh, from 8 to 16 cells per patch:

| prolongation | order: density, vorticity | density error |
|---|---|---|
| `kConstant` | 0.25, 0.35 | 2.1e-3 |
| `kQuadratic` | 1.98, 2.00 | 5.7e-5 |
| uniform root mesh | 2.00, 2.01 | 9.0e-5 |

With constant ghosts, refining made the answer 23 times worse than not refining. For the shock tube `kLimited` is enough:
its L1 error is 2.15e-3, against 2.14e-3 on a uniform mesh at the finest resolution and 7.8e-3 on the root mesh.

## Flux correction without registers

A subcycled fine patch sends its face fluxes after each substep, and the coarse patch receives both. There is no register
to keep or migrate. Removing the correction barely changed the shock tube's L1 error (in the fifth digit), because the
coarse-fine faces lie where the flow is nearly constant. So the library's own test advects random data over random
regrids: the integral drifts by more than 1e-7 without the correction, and by less than 1e-13 with it.

## Speed

The first version chose the stencil per value. Choosing it per range, and running the inner loop along the halo's long
side, gave the same bits. Share of `reference` CPU time in prolongation, two runs each:

| | before | after |
|---|---|---|
| blob, 64 x 64 patches | 6.3%, 5.3% | 3.7%, 3.5% |
| `campaign.toml`, `--cost-scale 0` | 4.4%, 3.5% | 2.8%, 2.9% |

# The default prolongation, second design

**Problem.** The choice above made the default wrong for diffusion. With no slope along the normal, a ghost value is off by
a quarter of a coarse difference, so the flux is off by 50% at any resolution. A decaying Fourier mode kept an error of 5e-2,
against 2.6e-5 without refinement. Limiting one axis after another also made u(i, j) and u(j, i) differ by 0.0068.

| option | result |
|---|---|
| Make `kQuadratic` the default. | Rejected without a run: it overshoots at every shock. |
| Two rounds: the coarse patch gets its own ghosts, then prolongs. | Rejected: twice the latency at every level boundary, and a subcycle's midpoint has no neighbour data. |
| The sender extrapolates a limited slope. | Cannot be strict: a ramp that ends at the patch's edge looks linear from inside. |
| The receiver prolongs, with its own cells as the missing neighbour. | Chosen. Strict along the normal, and messages hold coarse values. |

Each coarse cell gets central slopes and mixed terms at once. A slope may use half of the difference to a coarse neighbour,
and all of that to the adjacent fine cells; one factor then keeps all children within the face neighbours' range. The
adjacent fine layer, not the mean of two, must be the bound: at a crest that lies on the interface the mean equals the coarse
value, and the whole interface would be clipped to first order.

**What failed.** Using the receiver's cells for fields with `corner_ghosts` too. Two fine siblings then got different values
for the same ghost cell, so MUSCL-Hancock gave them different fluxes through their common face. The shock tube lost 2.5e-6 of
its energy in 160 steps, where its test allows 1e-14. A shared ghost value must not depend on who reads it. The next attempt gave those
fields only the sender's extrapolation: the quadratic prediction of the next difference, shrunk by twice its largest error on
the last 6 cells. It conserved, but 25 of 40 oblique tanh fronts got new extrema, by up to 0.46 of a jump of 2: the foot of a
front is a good parabola. The same overshoot took the chaotic stencil out of [0, 1] and on to NaN in one of about 3,000
campaign seeds. Now such a field exchanges whole coarse cells, so every reader has all neighbours of a coarse cell
among its own ghosts, in one round. Only walls, and the tangential slope at a coarse corner without `corner_ghosts`, still
extrapolate, and the error counts 32 times. That alone cost 3D diffusion its order in the maximum norm (1.15 between 18 and 30
cells per wavelength), so a corner also takes the slope of the fine cells across the interface, which are real bounds.

A refining patch gets one layer of real ghost cells in an extra stage, which only it and its face neighbours run. So stored
values are strictly bounded away from walls.
