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
Corners and volume weights [need more](bugs/particles/uneven-deposits.md).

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
include the initial state. Times are seconds on 12 cores of a 32-core EPYC virtual machine.

The idle machine gave these medians of 3 alternating runs at 3b5c6a5b, before the [second round](#the-second-round):

| case | steps | Nudge | AMReX | Nudge's speed |
|---|---|---|---|---|
| `even`: 256^2 cells, 16 particles each | 100 | 0.561 | 0.491 | 0.9x |
| `even_small`: 128^2 cells, 4 each | 400 | 0.477 | 0.110 | 0.2x |
| `even_large`: 512^2 cells, 32 each | 30 | 1.138 | 1.185 | 1.0x |
| `clustered`: 10,000 per step into 2 patches | 100 | 0.586 | 1.488 | 2.5x |
| `plume`: 30,000 fast ones per step | 60 | 0.797 | 0.765 | 1.0x |

With every step committed on 3 nodes, which is the default, `even` took 3.4 s (3.4 to 5.2) and `clustered` 4.2 s (4.1 to
5.2), in the first round and at a load of 200. AMReX was not timed with checkpoints.

### The first round

At a load of 60 to 150. Each pair is from 2 or 3 runs, and only the last was alternated.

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
| The same in AVX-512 | 19.3 ns. The second round gained with this design, and did not find what differed. Philox4x32 would vectorize better, but would change every trajectory. |
| Range checks on the bits of a coordinate; both axes in one SSE2 register | 19.3 and 18.3 ns. |

g++ 12 compiles `std::ranges::copy` of bytes to a loop. `std::copy_n` calls `memmove`.

### The second round

**Method.** The machine had a load of 100 to 220, under which `even_small` took 4 to 6 s even at the highest ordinary
priority: a polling thread that yields loses its core. So these runs used `SCHED_FIFO`, with the event loop above the
workers, and so did AMReX's ranks. That gave 0.45 to 0.53 s for the idle machine's 0.477. It is another scheduler, and
the other programs still share caches and memory, so **the figures below are not those of an idle machine.** A throwaway
build recorded a timestamp at each job, visit, message and socket call.

**The limit** is the time of the application's kernels, divided by 12 cores. It counts no start, commit or message.
Shares are of the workers' time, in one traced run each, after the vectors below.

| | `even_small` | `even` | `clustered` |
|---|---|---|---|
| run, s | 0.38 | 0.40 | 0.54 |
| limit, s | 0.05 | 0.17 | 0.10, and 0.14 on the 8 workers that can reach the two patches |
| from the first epoch to step 1, ms | 6 | 22 | 4 |
| from the first node's last step to the last node's, ms | 1 | 0.3 | 38 |
| the last commit, ms | 9 | 14 | 28 |
| a steady step, ms | 0.96 | 3.3 | 3.5, and over 8 in a tenth of the steps |
| kernels | 12% | about 50% | about 20% |
| the rest of the visits: stage graphs, halos, routing, clearing, and preemption by the event loop | 26% | about 27% | |
| bookkeeping between jobs | 14% | 6% | |
| sending, and waiting for the node lock | 10% | 3% | |
| idle, for neighbors | 38% | 14% | 50 to 60% |

In `even_small`, each node writes to its sockets 22 times per step and reads 17 times, which takes its event loop 0.4 ms.
That thread has no core of its own. In one trace it kept a worker from its visit for 0.65 ms. In `clustered`, the last nodes
are those with the two full patches.

**Changes.** Medians of 5 or more alternating runs unless the row says otherwise. No digest changed, and neither did the example.

| change | gain by itself |
|---|---|
| The first four Philox words of 32 particles, in AVX-512. The chain of 10 products had not overlapped the interpolations. A batch follows only a particle that drew a number, and other processors compute as before. | The kernel alone: 11.9 ns per particle against 15.2, as the fastest of 1,000 runs, and 8.3 without any generator. The kernels of `even`: 1.97 s against 2.38. |
| A loop prefetches its particles 3 KiB ahead. | The kernels of `even_large`: 4.5 s against 5.3, and 5.4 against 5.8 in a second series. The run: 0.73 against 0.79, and 0.83 against 0.88. Nothing in `even`. |
| The status is `running` as soon as the first epoch has recovered. | `even_small` with 300 steps: 0.336 (0.311 to 0.400) against 0.458 (0.451 to 0.463). Nothing in a run of over 0.45 s. |
| The placement benchmark ends at a first stage without compute tasks, before it initializes the neighbors. | Step 1 of `even` starts 11 ms sooner, and that of `even_large` 14 ms, in one trace each. |

**My wrong guess** was that the exchanges alone set the time of `even_small`. Every variant took 0.45 to 0.46 s, whatever
its step took. The root announced that the cluster was forming until its next tick, 0.45 s after the first epoch. Until then
no checkpoint was proposed, the commit waited behind it, and all idle time counted as recovery. Renewing the announcement at once
fixed that too, but needs a message to every node, and its other timing made `ResumeOfSevenNodesEvictsNone` fail: that resume began
with 3 of its 7 members. So each node now ignores an announcement that its own log has outdated.

These failed. `blob2d` ran at 256^2 on 8 nodes of one worker, in ms per step.

| design | result |
|---|---|
| A worker writes its small messages to the socket itself, which saves the 20 to 45 us until the event loop has woken. It is in the commit "Let a worker write its small messages to the socket itself". | `even_small`: 0.378 against 0.377. `blob2d`: 1.61 against 1.15, since the send had also made the loop of an idle node poll. |
| The same, and the last worker that becomes idle wakes the loop | `blob2d`: 1.11 (0.87 to 1.44) against 1.19 (1.10 to 1.30), which is no gain beyond the spread, for a second lock in the transport. |
| Only that wake-up | `blob2d`: 1.20 against 1.19. `even_small`: 0.386 against 0.377. |
| Direct writes, and the only worker of a node polls | `blob2d`: 1.32 against 1.19, in 3 runs. |
| At least 50 to 200 us between two flushes, unless the node is idle | `even_small`: 0.452 to 0.485 against 0.474. The CPU time that it saves becomes idle time. `blob2d`: 1.54 and 1.72 against 1.34. |
| Flushes only when all workers are idle, as at a barrier | 9 writes per step in place of 22, but a step of 1.24 ms against 0.88, in one trace each. |
| 6 nodes of 2 workers, or 12 of one | `even_small`: 0.57 and 0.61 against 0.44, in 2 runs. |
| No clearing of the new block, as a bound on what it could gain | `even`: 0.352 against 0.347. The kernel's stores take the misses. |
| Batches of Philox words in scalar code | 15.0 ns against 15.2. |
| Both axes of an interpolation in one SSE2 register, again | 12.1 ns against 11.9. |

**Cold pages.** This virtual machine returns free huge pages to its host after 2 s, and the next touch of one takes
milliseconds. `plume` took 0.51 s (0.49 to 0.53) right after another run of Nudge, and 0.80 s (0.63 to 0.87) after a pause. The
script runs Nudge after AMReX, so the idle figures above probably include that cost. Nudge is exposed to it: a node of `plume` peaks at 223 MB
and one of `even_large` at 414 MB, for 134 MB of particles. A step holds the former and the new block, and a node retains its messages until the commit.

## Targets

After the second round, by its method. Each timed run followed an untimed one of the same program, so its pages were warm.
Median (range) of 5 alternating runs:

| case | 3b5c6a5b | now | AMReX | Nudge's speed | goal |
|---|---|---|---|---|---|
| `even` | 0.490 (0.434 to 0.660) | 0.403 (0.371 to 0.520) | 0.523 (0.469 to 0.544) | 1.3x | 1.5x |
| `even_small` | 0.460 (0.450 to 0.523) | 0.460 (0.441 to 0.478) | 0.122 (0.110 to 0.133) | 0.27x | 1.5x |
| `even_large` | 0.936 (0.792 to 1.190) | 0.830 (0.776 to 0.943) | 1.225 (1.178 to 1.429) | 1.48x | 1.5x |
| `clustered` | 0.448 (0.386 to 0.470) | 0.445 (0.427 to 0.549) | 1.172 (0.915 to 1.457) | 2.6x | 3x |
| `plume` | 0.444 (0.424 to 0.488) | 0.441 (0.406 to 0.482) | 0.700 (0.649 to 0.750) | 1.6x | 1.5x |

On the idle machine and without the untimed runs, 1eb49b40 gave 1.1x, 0.25x, 1.4x, 2.4x and 1.0x, which the
[performance page](../docs/reference/performance.md#particles) has. An earlier series without them gave 1.0x, 0.28x, 1.3x, 2.7x and 1.1x. There the new version followed AMReX more often than the
old one did, and was slower than it in `even`, `clustered` and `plume`. Other series of `even_small` gave 0.38 to 0.46 s.

| target | result | what stands in the way |
|---|---|---|
| Mass is conserved to 1e-13 | Met, in `test_neutrals.py` and in random programs. | |
| 1.5 times AMReX, `even` and `even_large` | Missed. | The kernels are half of a step of `even`. The rest is a fixed cost per patch, 14% of idle time, and 9% for the start and the last commit. In `even_large`, the start and step 1 take a quarter of the run, and clearing new pages is a third of the CPU time of a run of 2 steps. |
| 1.5 times AMReX, `even_small` | Missed by a factor of over 5, and out of this design's reach. | The goal is 0.08 s. On 3 nodes of one worker, which are idle for only 7%, the run takes 2.2 to 2.4 s of CPU time. That is 0.19 s on 12 cores without any wait. A patch and step costs about 90 us, of which the kernels have 22 to 29. The rest is 4 stages, 9 tasks and 20 messages, and no function of it has 2% of the profile. Five designs for cheaper exchanges gained nothing. |
| 1.5 times AMReX, `plume` | Met only with warm pages. | One task creates the puff, in 3.3 to 4.5 ms of a step of 5.5, mostly in `cos` and `log`. Its routing takes 1 ms more. Splitting it would change the random numbers. |
| 3 times AMReX with clustered particles | Missed, with 2.6x. | The workers are idle for half of the time, so faster kernels did not shorten the run. The two patches use at most the 8 workers of their nodes, since a task of under 20 ns per particle is not worth a loan of 96 bytes. The puff, the routing and the collection are serial. The growing blocks need new pages, whose clearing is 7% of all samples, against 19% for the kernel. |
