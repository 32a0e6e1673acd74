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
