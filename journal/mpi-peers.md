# The MPI peers

## Problem

A comparison with MPI means something only if the MPI code does the same work, and is not a straw man.

## The same work

The peer links the stencil application's `Model`, which holds the kernels, costs and flares and knows nothing about the
mesh library. The fields are chaotic and every bit of the global sum feeds the forcing, so a tolerance cannot compare the
answers: they are equal or unrelated. That forced two choices:

- The peer splits a patch into the same boxes as the mesh library, since each task rounds its own partial sum.
- `MPI_SUM` on doubles depends on the rank count. The peer reduces a 128-bit fixed-point sum and the minimum in one
  `MPI_Iallreduce` with its own operator, so exactness costs it no extra message.

Reproducing Nudge's digest in the peer was rejected, because the digest covers the mesh library's descriptors. Both sides
hash the final fields and payloads instead.

## Not a straw man

- The cost-based mapping minimizes the largest range by bisection, instead of cutting at equal prefix sums.
- Task time comes from the thread CPU clock, read around MPI calls and not around tasks: at about 0.7 us a reading, that
  would have cost the peer 0.7% with tasks of 0.2 ms.
- Its kernels write into padded arrays that are allocated once, so it copies no boundary cells beyond the halos.

Lost time in a short check of the harness, 4 ranks, 6 steps, median of 2 runs:

| workload | Hilbert | Hilbert by cost | cyclic |
|---|---|---|---|
| `drift.toml` | 33.1% | 14.6% | 12.8% |
| `heavy_patch.toml` | 40.0% | 49.9% | 23.8% |

Repartitioning after every step loses on `heavy_patch.toml`, where it ignores that some patches are 64 MiB. For a fair
best peer there, also try a larger `--repartition-interval`.
