# The edge example

The example tests whether the mesh library can carry an edge code with no solver or communication code of its own.

**The current is a variable.** With a resistive Ohm's law, the explicit rate is sigma k_par^2 / k_perp^2. An estimate for a
relevant adiabaticity gave 4,000 at the longest radial wavelength, against about 4 for advection. Electron inertia turns that into
a wave, whose frequency is only proportional to k_par / k_perp. The Hasegawa-Wakatani model is the limit of frequent collisions.

**No corner ghosts.** Connections refuse them. One kernel computes the drift at cell centres, and the flux averages it to the
faces. That equals differencing a stream function at the corners, so it has no divergence. It costs one more exchange per stage.

**The manufactured solution found two errors of the model**, both at the branch cut, and neither visible in the picture or in
the particle balance. Errors summed by y located them.

| version | order of vorticity | order of temperature |
|---|---|---|
| a twist-shift that varies with x; dt proportional to the cell size | 0.38 | 1.05 |
| dt proportional to its square, as the split conduction is of first order | 0.38 | 1.62 |
| a constant twist-shift | 1.93 | 1.62 |
| the cut's heat flux moved from the RK3 stages to the conduction step | 1.93 | 1.97 |

A Cartesian Laplacian is not invariant under a sheared shift, so the vorticity jumped at the cut. Shear needs a mixed
derivative, which the solver would have to iterate, so the grid file has one number for the shift. The cut's explicit heat flux,
applied in the stages while all other faces waited for the implicit solve, made a jump of order dt / dy that the later stages saw.

**The growth rate must not be measured from the initial state.** From the analytic eigenmode to t = 2 it was 0.9% and 1.1% low:
the amplitude grows by only 10 to 20% in that time, so a projection error of 0.1% onto the discrete mode is enough. Between two
later times, with a quarter of the collision rate to afford them, it is 0.15% low and 0.51% high on 12 x 40 x 48 cells.

## On separate machines

The default policy [loses to `barrier`](../docs/performance.md#separate-machines) here. Milliseconds per step of `cluster.toml` on 27 machines at 74d1593:

| steps | default | its remote halos | `barrier` | `none` |
|---|---|---|---|---|
| 4 | 2,283, 2,155 | 93% | | 1,229, 1,125 |
| 12 | 1,874, 1,912 | 28% | 1,609, 1,488 | 1,761, 1,785 |
| 40 | 1,686, 1,560, 1,647 | 28% | 1,523, 1,570, 1,570 | |

The difference is 3 to 4 s a run at every length. The default starts from scattered tiles, and finds the compact layout only after some steps. A
compact start was not tried. Afterwards the policies are level: tasks take 0.2 s of a step, and over 70% of the time is idle under all of them,
probably in the solver's dependent exchanges. On 64 machines, 30 steps with a power loss of 2 machines gave the reference's digests.
