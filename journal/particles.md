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

A task reads its share of the species' block, and writes the particles that stay to the same range of a new block. The
arrivals, and then the last particles, fill the gaps. So a step copies each particle once, and its serial part grows only
with the changes. That needed three changes in the core, and none in its API: a task clears its own range of a scratch
block, a loan carries only the ranges that it reads, and a block shrinks in place.

- At first the shares and results were messages, because a loan carried whole blocks. That took three copies and one
  clearing per step, and one task collected a whole patch.
- An update in place was rejected. A stored block would first be copied by one thread, and `read_particles` must give the
  former particles.
- `PatchEditor::read_block` copies a block that is still being stored, which is why `get_block_size` exists.

## Speed

`benchmarks/compare_neutrals.py` runs the problem of `examples/neutrals` on one level, against AMReX 27.01 with pure SoA
particles, local redistribution, knapsack balancing every 10 steps and `-O3` with AVX2. With AVX-512, g++ 12 gave a
program that lost 0.01% of its particles in each step, so the script checks the mass. Nudge has 3 nodes of 4 workers,
`-O2` and `set_max_patch_crossings(2)`, and commits only the last step. AMReX has 12 ranks and writes nothing. Both times
include the initial state.

All figures are from a shared virtual machine at a load of 60 to 150, which slowed the kernel from 19 to about 48 ns per
particle. Times are seconds, as the median (range) of 3 alternating runs.

| case | steps | first version | now | AMReX | Nudge's speed |
|---|---|---|---|---|---|
| `even`: 256^2 cells, 16 particles each | 100 | 1.12 (1.12 to 1.16) | 1.19 (0.93 to 1.31) | 0.80 (0.76 to 0.90) | 0.7x |
| the same | 400 | 3.03 (2.79 to 3.47) | 2.89 (2.66 to 2.98) | 2.55 (2.36 to 2.61) | 0.9x |
| `even_large`: 512^2 cells, 32 each | 30 | | 1.85 (1.72 to 2.00) | 1.81 (1.79 to 1.82) | 1.0x |
| `even_small`: 128^2 cells, 4 each | 400 | | 0.83 (0.82 to 0.86) | 0.19 (0.18 to 0.19) | 0.2x |
| `clustered`: 10,000 per step into 2 patches | 100 | 2.75 (2.71 to 2.97) | 1.14 (1.14 to 1.50) | 2.23 (2.21 to 2.24) | 2.0x |
| the same | 200 | | 3.56 (3.27 to 4.10) | 8.73 (7.82 to 8.75) | 2.5x |
| `plume`: 30,000 fast ones per step | 60 | | 1.34 (1.08 to 1.61) | 1.16 (1.10 to 1.21) | 0.9x |

With every step committed on 3 nodes, which is the default, `even` took 3.4 s (3.4 to 5.2) and `clustered` 4.2 s (4.1 to
5.2), at a load of 200. AMReX was not timed with checkpoints.

The changes, in their order. Each pair is from 2 or 3 runs, and only the last was alternated.

| change | effect |
|---|---|
| One copy per step | Copying and clearing fell from 11% to 7% of the samples of `even`, with no gain beyond the noise. `even_large` took 1.9 s in place of 2.3. `clustered` went from 2.8 to 2.5 s. |
| The independent tasks of a patch use the ready queue | A trace had shown 17 tasks of 1 ms in one visit, since a patch of 17 MB counted as light. Such a step fell from 20 to about 9 ms, but the run only to 2.3 s. |
| Buffers of 8 MiB or more pass between workers, and grow by `mremap` | `clustered` took 1.93, 1.56 and 1.14 s against 2.31, 2.00 and 1.73 s. The peak memory fell from 320 to 190 MB. Clearing new pages had been 10% of the CPU time. |
| `set_max_patch_crossings` | It removes a reduction for which the workers waited 24% of the time. |

These failed:

| design | result |
|---|---|
| A pool of heap blocks in size classes of an eighth | A growing block needs new pages in each class: 1.31 to 1.78 s against 1.47 to 1.74. |
| The first Philox words of 64 particles together | 24.4 ns per particle against 19.4, as the fastest of 400 runs of the kernel alone. |
| The same in AVX-512 | 19.3 ns. It has no 64-bit high product. Philox4x32 would vectorize, but would change every trajectory. |
| Range checks on the bits of a coordinate; both axes in one SSE2 register | 19.3 and 18.3 ns. With AVX-512 Philox too, 17.0 ns, which did not justify the code. |

g++ 12 compiles `std::ranges::copy` of bytes to a loop. `std::copy_n` calls `memmove`.

## Targets

| target | measured | cause of the gap |
|---|---|---|
| Mass is conserved to 1e-13 | Met, in `test_neutrals.py` and in random programs. | |
| 1.5 times AMReX | 0.7 to 1.0x, and 0.2x with 1,000 particles per patch. From step 100 to 400 both take 5.8 ms per step. | Tasks fill 39% of the core time of `even` in 100 steps. The start of the run takes 14% or more, waits for neighbors 14%, and the last commit and the runtime the rest. The kernel is 11 ns of arithmetic and 8 ns of Philox. A small step is 4 exchanges in sequence and over 1 ms. |
| 3 times AMReX with clustered particles | 2.0x in 100 steps, and 2.5x in 200. | The two patches use at most the 8 workers of their nodes, since a task of 20 ns per particle is not worth a loan of 96 bytes. One task creates the puff, in 2 to 3 ms of a step of about 9. The start takes 0.3 s. |
