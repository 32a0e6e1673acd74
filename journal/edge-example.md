# The edge example

The example tests whether the mesh library can carry an edge code with no solver or communication code of its own.

**The current is a variable.** With a resistive Ohm's law, the explicit rate is sigma k_par^2 / k_perp^2. An estimate for a
relevant adiabaticity gave 4,000 at the longest radial wavelength, against about 4 for advection. Electron inertia turns that into
a wave, whose frequency is only proportional to k_par / k_perp. The Hasegawa-Wakatani model is the limit of frequent collisions.

**No corner ghosts.** Connections refuse them. z is one periodic patch, so a stencil across x and z wraps its index instead. The
drift is thus the difference of a stream function at the corners, and has no divergence. An earlier kernel for it cost an exchange per stage.

**The manufactured solution found two errors of the model**, both at the branch cut, and neither visible in the picture or in
the particle balance. Errors summed by y located them.

| version | order of vorticity | order of temperature |
|---|---|---|
| a twist-shift that varies with x; dt proportional to the cell size | 0.38 | 1.05 |
| dt proportional to its square, as the split conduction is of first order | 0.38 | 1.62 |
| a constant twist-shift | 1.93 | 1.62 |
| the cut's heat flux moved from the RK3 stages to the conduction step | 1.93 | 1.97 |

A Cartesian Laplacian is not invariant under a sheared shift, so the vorticity jumped at the cut. The cut's explicit heat flux,
applied in the stages while all other faces waited for the implicit solve, made a jump of order dt / dy that the later stages saw.

**Magnetic shear.** The state stays field-aligned, so the parallel terms and the E x B bracket keep their form, and only the Laplacian
changes. Iterating its mixed derivative would need several solves at a tilt of 1.6, and a sheared slab would difference across
the filaments. So the vorticity is shifted along z to Cartesian coordinates, and the potential back. The private flux region needs the reverse
twist-shift. The orders are 1.95 to 2.15. A manufactured wave with the amplitude (x (1 - x))^3 gave the vorticity 1.49, because
its phase breaks the odd symmetry that the wall imposes; sin^5(pi x) does not.

**The growth rate must not be measured from the initial state.** From the analytic eigenmode to t = 2 it was 0.9% and 1.1% low:
the amplitude grows by only 10 to 20% in that time, so a projection error of 0.1% onto the discrete mode is enough. Between two
later times, with a quarter of the collision rate to afford them, it is 0.15% low and 0.51% high on 12 x 40 x 48 cells.

## On separate machines

A step of `cluster.toml` took 1,469 ms on 64 machines, against 1,121 under `barrier`, and nodes were 70% idle.

**A wrong guess.** About 80 of a step's 100 dependent message rounds belonged to the plane solves, so whole planes were put on one
node. On 27 machines that gave 1,191 to 1,364 ms against 1,322 to 1,356 for `barrier`. A trace of `barrier` showed why:

| phase | ms | cause |
|---|---|---|
| each of 3 potential solves | 200 to 300 | The mean was 5 cycles, but the step waits for the slowest planes. With the planes on one node, they still took 130 to 240 ms, and the median about 50. |
| conduction | 200 | The ends of 4-cell patches are 64 KB, and all of a line's went to one root. The 12 roots lay on few nodes. |
| 2 tree discoveries | 20 each | Each has a global minimum, which is a barrier. |

**What replaced them.** Milliseconds per step under `barrier`, in single runs; the runtime also changed between the rows.

| change | 620 patches on 27 machines | 192 on 24, unrefined |
|---|---|---|
| before | 1,322 | |
| [planes by Fourier modes, sliced line solves, trees kept until a regrid](multigrid.md#fewer-rounds), kernels at -O3 | 782 | 342 to 365 |
| no drift exchange, reused halos, ids that follow the cell counts | | 256 to 282 |
| only the temperature exchanged for conduction, compressed halos | 584 to 709 | |

A step now has about 15 rounds, and bytes matter most. With fixed blocks of 8 patches, the unrefined case took 293 ms as 1 x 8 along x
and y, 301 to 316 as 2 x 4, 320 in the old id order, and 430 as whole planes. A face normal to y has 4 times the cells, which is why the
Hilbert curve is now stretched by the patch's shape. A lagged timestep removed the step's one reduction and gained nothing (328 to 362 against 320),
since planes along x and lines along y couple all patches anyway.

**What made the default lose after that.** With equal patches it can gain only the barrier's wait, and the differences between machines.
Healthy nodes were excluded as slow (1,220 against 650 ms), and one unforeseen regrid made it change to a lattice (752 against 593; 575 with the change
disabled). Both are fixed, and [it now wins](figures-before-0.2.md#separate-machines). It still makes 2,100 moves in 60 steps where `barrier`
makes 700, and answers the first regrid two steps late.

In a trace of the unrefined case, the first stage took 130 ms and the others 35 each. The previous step's copies travel then. That cause is not confirmed:
`--commit-interval 100` made the step slower, 500 against 320 ms.
