# Anisotropic patches, connections and boundary kernels

A trial port of a drift-wave code was not adoptable: patches were cubes, the domain was one box, and a wall function saw only
its own field. The constraints were that the descriptors of 0.1 stay readable and that the halo path gains no work. The
alternatives below were rejected by reasoning; none of them was built or measured.

**Unrefined axes keep the octree's ids and links.** A patch is numbered as the lowest cube that it spans, so descendants stay
consecutive, and tiles and exports are unchanged. `Link` has no spare byte for a size per axis. Along an unrefined axis its offset
is -size, 0 or 2, which is the set that `get_reverse` already maps to itself. So the descriptor keeps version 1.

**Plotfiles repeat cells.** The header has one ratio per level. Repeating costs a factor of 2^level in the size of a level, and
needs nothing of the readers.

**A connection only changes how a position wraps.** Regrids already passed unwrapped positions, and reduced them modulo the
domain. That reduction is now one step in the graph of roots. Separate blocks with their own index spaces would allow rotations,
but change ids, tiles, plotfiles and Python. Corner ghosts are refused: at an X-point, x-then-y and y-then-x lead to different
patches, so diagonal links would have no reverse.

**The receiver transforms, after prolongation.** A twist-shift depends on x, so it must be applied at the receiver's resolution.
The limited prolongation normally uses the receiver's own cells beyond the shared face. They are in another frame here, so it
extrapolates. The shifted axis must lie in one patch; otherwise a patch would need links to a whole ring, beyond the 56 of a
descriptor.

**Conservation needs a flux correction within a level.** Interpolation does not commute with a nonlinear flux, so the two sides
of a twist-shift disagree. One side now takes the other's flux, shifted with weights that add up to 1. With a quadratic flux
of random data and random regrids, the integral drifts by under 1e-13 (`src/mesh/geometry_test.cpp`).

**Solvers refuse a twist-shift.** A shifted line does not close on itself, so its system is not tridiagonal.

**Boundary kernels run inside the reading task.** A separate operation would cost a stage and need stored ghost cells. The inputs
are listed, because reading all fields would make a stolen task carry all of them.

**The cost for a mesh that uses none of this** is 1.5% more instructions in the heat example, whose 16 x 16 patches expose
per-link work. Its digests are unchanged. Times on a shared machine varied by a factor of 2, so these are Cachegrind's counts
for 30 steps of the reference, with the mesh library at -O2 and the runtime at -O1.

| version | million instructions |
|---|---|
| before | 1,025.1 |
| with the geometry | 1,045.7 |
| `get_neighbor_box` unrolled | 1,042.6 |
| two per-link helpers inlined | 1,040.5 |
