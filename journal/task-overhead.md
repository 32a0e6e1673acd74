# The worker's CPU per task

**Problem.** The target on `uniform.toml` is 1.5 us of runtime CPU per task, storage aside. The first working version
spent 15 us per task in the worker's user code outside the kernel.

**Method.** `perf record -F 2500` of `run workloads/uniform.toml --nodes 4 --steps 50` on a busy 32-core virtual machine;
worker samples in user code, less the stencil's own functions, divided by `tasks_applied`. The figure includes the mesh
library's halo packing, hashing and the encoding of records. Old and new alternated twice.

**Cause.** The profile is flat, and trivial functions such as `find_reduction` and `read_block` take 0.2 to 0.4 us: each
is the first to touch one of an activation's 15 vectors. A node's 256 patches with their retained messages take about
4 MB against 1 MB of L2, and each patch is visited cold three times a step. With `--cost-scale 0`, where nothing evicts
the shared L3 between visits, the same code takes 9.5 us.

Two compute tasks come with four other jobs (two stage changes, packing, combining contributions), 4 messages, 2
contributions and a record, so the per-task figure is half of a whole patch step.

| change | worker us per task, old | new |
|---|---|---|
| transparent huge pages for the heap (at `-F 10000`, which inflates all figures) | 19.7, 17.6 | 18.7, 17.8 |
| mimalloc, likewise | 19.7, 17.6 | 17.0, 18.3 |
| jemalloc with huge pages, likewise | 19.7, 17.6 | 17.5, 18.4 |
| inline vectors in the activation, and one slab for small payloads | 13.5, 15.1 | 14.2, 13.4 |
| the same, and a prefetch of the next activation | 15.0, 15.0 | 13.3, 13.2 |
| the same, and patch sizes cached for the policy's surveys | 14.2, 15.3 | 12.0, 13.4 |

The guess that TLB misses or the allocator dominate was wrong: none of the first three is outside the noise, so they were
not adopted. Inline vectors alone gain nothing measurable, but they are what makes the prefetch possible. Caching the
sizes also cut the event loop's user time from 6.8 to 5.2 us per task.

## Batches instead of fusion

The plan was to fuse a patch's six jobs into one, so that each patch is visited once. Two measurements changed it.

- `callgrind` of a simulated run counts about 40,000 instructions per task in all, with the kernel, storage and the
  simulator. The runtime's part cannot explain 12 us.
- With 16 patches per node instead of 256 the worker was no cheaper (14.3 us against 10.7; a busy host, more remote halos), and the same
  first-touch loads led the profile. So the working set is not the main cause. What a patch loaded is cold at its next
  visit, even in a small node. We presume that other hardware threads of the host evict it, and the code too.

Fusion would still do all the bookkeeping cold, once per task. A batch does it for about 9 tasks of 0.2 ms in a row, with
warm code, and lets their cache misses overlap. It also divides the lock acquisitions.

The figures below are from idle 32-core machines: `uniform.toml` on 24 pinned cores, 30 or 40 steps, variants alternating.
Each block of rows had its own machine, so compare only within a block.

| change | lost, 24 x 1, % | lost, 3 x 8, % | worker us per task, 24 x 1 |
|---|---|---|---|
| before | 13.6, 13.5, 13.3 | 22.3, 23.0, 21.7 | 11.5, 9.9 |
| **batches**, a prefetch of each task's inputs, scratch blocks zeroed outside the lock | 12.5, 13.1, 11.9 | 14.7, 16.5, 15.3 | 8.6, 6.7 |
| | | | |
| with reserves and huge pages | 14.0, 13.4, 13.9 | 16.0, 14.4, 15.0 | |
| without the **reserve** ([worker-scheduling.md](worker-scheduling.md)) | | 18.4, 18.6, 16.6 | |
| without **huge pages** | 14.3, 13.8, 14.1 | 16.5, 15.8, 14.7 | |
| with **each worker bound** to a core | | 16.2, 14.4, 12.8 | |
| batches of 4 ms instead of 2 (not adopted) | 13.8, 14.1, 13.5 | | |
| | | | |
| all that is in bold, one run each | 11.1 | 10.4 | |
| without **fewer CPU clock readings** | 11.7 | 10.7 | |
| without the **prefetch of message destinations** | 11.7 | 11.3 | |

The three parts of the first change were not measured apart. The single runs of the last block are within the spread of
the others, and only suggest a gain. Huge pages gain about 0.3 points, which the earlier, noisier measurement could not
show, and cost 10 to 20 MB on a node of 8 workers. They need no allocator: each thread allocates two large blocks from
its arena, calls `madvise` on them and frees them.

A batch keeps its tasks from being stolen and its halos from being sent. So it has one priority class, takes at most a
quarter of the worker's share of the queue, and gives the rest back when it has run for twice its limit.

The following are from `perf` on a busy host, with 3 nodes:

- With 100 solver rounds a step and 30 us tasks, all of this gains little: 5.9, 6.4 and 7.8 us per task before, and 5.4,
  6.0 and 7.4 after. There a patch is visited every few milliseconds, and was never as cold.
- **Prefetching 4 activations ahead in a survey** cut its three largest functions on the event loop from 0.61 and 0.48 us
  per task to 0.20 and 0.26, at 2,048 patches per node.
- `Router::send_message` seemed to wait at its atomic increment for the stores to a new payload slab. Prefetching the
  slab changed nothing (0.19 to 0.26 us without, 0.20 to 0.33 with), and was removed.

## Hashing

Debian's `libxxhash` runs SSE2 code unless the caller uses its `_dispatch` functions, which hash 4 KiB at 31 to 38 GB/s
instead of 9 to 10, with the same results. The microbenchmark showed a trap: after one dispatched call, the SSE2 version fell
to 2.9 GB/s for good. Version 0.8.1 returns without `vzeroupper`, so every SSE instruction on that thread, the
application's kernels included, would have paid. `hash_bytes` executes it.

## What remains

The target of 1.5 us is missed; [the record of 0.1](release-0.1-figures.md) has the final figure. No function exceeds
0.4 us, and `callgrind` is as flat: of about 24,000 instructions per task outside the stencil, no function of the engine
has more than 1,000. Not tried: caching a patch's stage graph (building it is under 0.5 us per task), a pool for blocks (`malloc` and
`free` are about 0.6 us), and reading local halos in place, which recovery's retained messages rule out.

## The mesh library's share

Its own functions take 2.1 us per task on `uniform.toml` in a 3-node run, and 1.4 to 1.7 us under `reference` with
`--cost-scale 0`; none takes more than 0.2 us. Computing ghost boxes and reverse links without loops over bytes gave 1.2
to 1.3 us under `reference` (two runs each), which is within the noise of that busy machine.

Unpacking halos happens inside the boundary task, and was counted in `task_cpu_s`, although that is defined without halo
packing and the MPI peers leave it out. `OverheadScope` now subtracts it. It reads the monotonic clock, so a preemption
during the unpacking is subtracted too, up to the task's whole time. That errs toward more lost time.
