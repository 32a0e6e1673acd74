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

**What remains.** The data itself is cold: 4 KiB read, 4 KiB written and 4 halos per patch step. Getting near 1.5 us
would take fusing a patch's six jobs into one when all its inputs are present, and reading local halos in place, which
recovery's retained messages rule out today. On `campaign.toml`, with 4.3 ms tasks, the present cost is 0.3% of a core.
