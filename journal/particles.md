# Particles in the mesh library

## Problem

Kinetic neutrals took 170 lines that parsed descriptors and guessed free tags, and lost particles in every coarsening.
AMReX and Parthenon both have particles, but in both the ids, the random numbers and the order of particles depend on
the ranks. Here no byte may.

## Finding the owner

AMReX looks up a position in its global list of boxes. No node here knows the mesh, so a particle goes from neighbor to
neighbor, as in Parthenon.

- **Through faces only.** Corner links would save a round, but they do not exist at an X-point, they change the 2:1
  balance, and `--from` could not add them to a stored mesh.
- **Along the straight path.** Going along x and then y is simpler, but near an X-point it ends on the wrong side of the
  branch cut. The path also gives a wall rule the point of impact.
- **Rounds.** Parthenon repeats its exchange until a global sum says that all particles have arrived. Here the sender
  knows whether a particle ends in the receiver. So the kernel's stage runs D rounds, or D + 1 with levels, and the one
  reduction overlaps the last of them. It gives the number of rounds for a further stage, which usually is not needed.
- **In a subcycle** there is no global reduction. Each substep ends with an exchange among the neighbors whose substeps
  end then, after the midpoint halos, for which the finer patches would otherwise wait forever.

## Deposits

Ghost amounts travel as single cells in the particles' messages, one axis per round. Dense slabs were rejected because
their ghost width doubles with each finer neighbor on the way to a corner.

Clouds of two widths overlap unevenly at a face between levels: of evenly spread particles, a coarse cell gives away 1/8
of its mass and gets back 1/16, an error of 6% at any resolution. AMReX copies particles to the other level for this.
Here a cloud does not cross such a face, which is exact for an even density and of first order otherwise.

## Ids and random numbers

An id is `counter * slot_count + slot`, where a slot is a patch position of the finest level. Halving a range of ids in
each refinement was rejected, since a front that passes back and forth would exhaust it. Hashing would not be unique.
Philox4x64 has a counter wide enough for the id, the step, the execution and the draw, so no hash is needed there either.

## Tasks

A loan carries every block that its tasks declare, whatever their ranges. So the tasks of a split patch get their shares
as messages from their own patch, and return their results likewise. That also avoids the copy-on-write of a block that
is still being stored. `PatchEditor::read_block` makes that copy too, which is why `get_block_size` exists.

## Speed

`benchmarks/mesh_peers/amrex_neutrals.cpp` has the problem of `examples/neutrals` on one level of 256^2 cells, with
AMReX's pure SoA particles, local redistribution and `-O3 -march=native`. These are elapsed seconds for 100 steps of
dt = 1e-4, start included, in 3 alternating runs on 16 cores of a shared machine under heavy load. Nudge had 3 nodes of
4 workers and `-O2`, and committed only the last step. AMReX had 12 ranks and wrote nothing.

| case | Nudge | AMReX | Nudge's speed | goal |
|---|---|---|---|---|
| 16 particles per cell | 2.13, 2.09, 2.25 | 1.44, 1.49, 1.70 | 0.7x | 1.5x |
| A puff of 10,000 per step into 2 patches; AMReX balances every 10 steps | 2.36, 2.54, 2.80 | 2.58, 3.69, 2.91 | 1.1x | 3x |

With every step committed on 3 nodes, single runs took 3.5 and 5.9 s, before the last change below. Both goals are missed.

- Even particles: the workers were idle for 51% of the run, of which waits for the reduction of `moves` were 24 points.
  `set_max_patch_crossings(2)` removes that reduction. In a second series it took 1.10, 1.31 and 1.45 s, against 1.62,
  1.55 and 1.47 s without it, and 2.51, 1.55 and 1.30 s for AMReX, which makes the same promise. The clustered case then
  took 3.02, 2.91 and 3.69 s, which is no gain. On one core, 33% of the time is the kernel, 12% Philox,
  and 25% clearing and copying memory, because `resize_block` can neither leave bytes uninitialized nor shrink in place.
- Clustered particles: the workers were idle for 81%. One task collects a patch's particles, which took 0.84 s of a
  2.5 s run, mostly in two patches. A fifth of all CPU time is the kernel's clearing of new pages. Collecting in
  parallel needs a block that several tasks fill without its being cleared first.
- One task per share, in place of one that splits the patch, took the clustered case from 3.36, 2.65 and 3.37 s to the
  times above.
- g++ 12 compiles `std::ranges::copy` of bytes to a loop. `std::copy_n` calls `memmove`.
- Generating the first words of 32 particles together gave 1.79, 1.49 and 1.50 s of CPU time against 1.59, 1.58 and
  1.67 s. That is within the noise, and it would tax kernels that rarely draw, so it was dropped.
