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
