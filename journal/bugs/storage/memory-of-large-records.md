# Large records took twice their memory

**Found by** a model tester. A node with 4 workers and two patches of 40 MiB took 660 to 750 MiB, against a bound of 500. With one worker it took about 500.

**Wrong guesses.** The data were thought to be incompressible, and the cause to be too many held steps. Counters in `operator new` and in the
`LargeBlockPool` showed otherwise: the data compressed by 9%, the live heap peaked at 208 MiB, and the heaps' resident size was about twice that.

**Causes.**

- A compressed chunk, or one of a partly changed block, is an allocation of up to 64 KiB in the malloc arena of the worker that ends the step.
  Another worker does so in each step, and each arena keeps its own peak. The peaks added up, and grew with the number of workers.
- One chunk that stayed uncompressed, such as a short last one, kept its whole block alive beside the frames. Backpressure counted only the chunk.
- A closed segment kept its copies of repeated chunks until its last step was committed.

**Fix.** `BufferPacker` moves such chunks into 2 MiB slabs of the `LargeBlockPool`, which all workers share. A record below 2 MiB stays in the heap.
A block with a compressed chunk is no longer shared, and a closed segment frees its copies. No stored byte changes.

**Rejected on paper.** One buffer of the block's size per record would waste most of it on smooth fields. A lower trim threshold frees only the top of an
arena, and would bring page faults back to small patches.

**Result.** `chain_application` on 3 nodes of 8 workers, with 80 MiB of fields each, so the bound is 500 MiB. Three alternating runs of 20 steps, at a load of
about 130 on 32 cores. The three changes were not measured apart. The wall times vary too much to show a difference. With 40 steps, a high priority and the data in RAM,
the last case took 3.4 to 4.5 s before and 2.9 to 3.5 s after, in 4 alternating runs.

| patches of a node | peak MiB before | after | CPU s before | after | wall s before | after |
|---|---|---|---|---|---|---|
| 2 of 40 MiB, compressed by 18% | 691 to 762 | 368 to 378 | 9.3 to 10.2 | 8.0 to 8.3 | 5.5 to 8.6 | 5.7 to 7.9 |
| 2 of 40 MiB, with 39 written | 696 to 741 | 390 to 422 | 8.2 to 8.5 | 7.3 to 7.6 | 7.8 to 11.6 | 6.4 to 9.1 |
| 20 of 4 MiB, compressed by half | 658 to 761 | 364 to 411 | 6.9 to 8.0 | 5.6 to 5.9 | 2.3 to 4.4 | 3.6 to 4.5 |

The tester's program now takes 396 to 422 MiB with 4 workers, and 364 with one.

With 8 patches of 10 MiB it takes 362 to 390 MiB under `--policy none`. In one run with the default policy, one node took 670 MiB. Its share of the patches was not recorded.

**Equal patches.** The open segment keeps a copy of each repeated chunk. Two equal patches took 611 to 812 MiB while those copies were in the arenas, and take
473 to 551 MiB with them in slabs. That can still exceed the bound by 10%, too irregularly for an expected failure. The manual now lists these copies as an
exception, and the test allows for them.

**Still open.** A mesh kernel with ghost cells reads a padded array. With 4 workers and two patches of 64 MiB, a node took 837 MiB against 740. Since the workers
[share large arrays](../mesh/padded-array-per-worker.md), it took 708 and 711 MiB in two runs, which leaves little margin. `test_memory_bound_holds_with_two_large_patches_on_a_node` is expected to fail.

**Tests.** `test_memory_bound_holds_with_fewer_large_patches_than_workers` and `RecordCompressor.UncompressedChunkDoesNotKeepACompressedBlockShared`.
