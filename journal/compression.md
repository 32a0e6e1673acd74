# Compressing the copies

**Problem.** Refined Euler on 27 one-core machines has 10 MB of state per node. Under `barrier`, release 0.1 took 1,159 ms a step with every step
committed, and about 650 ms with every 40th. A copied byte costs those machines 12 ns, and a byte of state is copied twice.

## Filters and codecs

Exported Euler states, in independent 64 KiB chunks. Each variant splits the words into 8 byte planes, and compresses each plane by itself. The times are
CPU nanoseconds per byte on a busy machine, and include decompressing and hashing the result. One run each.

| differences | refined, 16^3, step 6: LZ4 | Zstandard | uniform, 32^3, 128 x 64 x 64 cells, step 100: LZ4 | Zstandard |
|---|---|---|---|---|
| none | 1.50x, 1.1 | 1.60x, 2.2 | 1.32x, 1.3 | 1.39x, 2.4 |
| first, along x only | 1.65x, 1.2 | 1.73x, 2.4 | 1.39x, 1.2 | 1.43x, 2.3 |
| second, along x only | 1.73x, 1.2 | 1.84x, 2.5 | 1.43x, 1.3 | 1.50x, 2.7 |
| first, along all axes | 2.01x, 1.2 | 2.11x, 2.4 | 1.50x, 1.3 | 1.55x, 2.9 |
| **second, along all axes** | 2.30x, 1.3 | 2.44x, 2.7 | 1.53x, 1.6 | 1.60x, 2.7 |
| third, along all axes | 2.27x, 1.5 | 2.42x, 2.9 | 1.49x, 1.7 | 1.56x, 2.9 |

LZ4's acceleration of 8 saved about 0.1 ns and lost 1 to 4% of the ratio. Zstandard's further 2.5% of the bytes pay only above about 50 ns a stored byte,
as on a slow shared disk, so both codecs stay and the measured cost chooses. **The ratio falls as the flow develops**, from about 2.5 in the first 24 steps to 1.5
after 100, so short benchmarks flatter compression. XOR with the previous step was not built: it gave less in an earlier probe, and a record would depend on its predecessors.

## Where it runs

- In the worker that ends the step, while the patch is in its cache. The record then no longer shares the block, which also saves the next step's copy on write.
- When a segment ended, the engine used to create every record again under the node lock. With 10 MB a step that is every few steps, so the worker now checks for it.
- Replicas check a checksum of the frame instead of decompressing it 3 times. That proves nothing about the content, so the writer decompresses each frame once.
- Both codecs are tried on the same sampled chunks, because they differ less than two chunks do.
- The disk's elapsed time counts as lost core time, although it is hidden while the disk is not saturated. The resulting waste is at most the disk time that it saves.

## What each change gains

`nudge_flux_euler`, 16 nodes of one 32-core machine with one disk, 24 steps, all committed. Milliseconds per step in three alternating rounds:

| | new files | reused files |
|---|---|---|
| uncompressed | 207, 256, 286 | 186, 224, 216 |
| compressed 2.5x | 109, 148, 138 | 120, 131, 133 |

Reuse gains 10 to 24% while the disk is the limit, and nothing measurable here after compression. Moving verification to the disk thread was not measured by itself.

On the 27 machines, the refined case stored 2.2x fewer bytes. Under `barrier` it took 645 and 669 ms a step, against 456 and 425 ms with one commit
in its 20 steps. So committing every step adds about 215 ms. Workers had no work for over half of either run, which is a matter of placement.

## Choosing the order and the codec per plane

On separate machines [only fewer bytes](replication-timing.md#what-a-copy-costs) make a commit cheaper, so 1% of a chunk is worth 0.3 ns per byte.
Stored size as a share of the raw one, with LZ4 and with Zstandard on every plane:

| data | no differences | first | second, across the ends of rows (before) | second, within rows | ideal code of the bit lengths |
|---|---|---|---|---|---|
| refined Euler, step 16 | 0.602, 0.559 | 0.473, 0.443 | 0.465, 0.437 | 0.439, 0.413 | 0.449 |
| uniform Euler, step 100 | 0.758, 0.720 | 0.663, 0.640 | 0.652, 0.624 | 0.637, 0.610 | 0.610 |
| `uniform.toml` | 0.878, 0.870 | 0.879, 0.879 | 0.918, 0.910 | 0.911, 0.905 | 0.858 |
| `drift.toml` | 0.876, 0.837 | 0.876, 0.861 | 0.915, 0.894 | 0.912, 0.892 | 0.858 |

So a coder of our own would gain little, differences harm noisy fields, and most planes are not worth any codec. The samples now choose the order, and a codec for
each plane. On the machines `drift` stores 12% fewer bytes than before, and refined Euler 5%. A sample tries 9 encodings, so samples become rarer with time, down to one in 2,039 chunks.

The metadata of `uniform.toml` was 7% of a batch, half of it descriptors, so it is compressed too. That takes 0.2 ms a step. Its gain was not measured by itself.

## Bit packing

With nodes of many workers, LZ4 and its check were a quarter of the workers' time for `heat`. The table above showed that a code of the bit lengths is about as small, and it needs no search. Estimated stored share, by the
number of second differences that share one width byte:

| words per width | 2 | **4** | 8 | 16 |
|---|---|---|---|---|
| heat, 16^3, step 15 | 0.354 | 0.345 | 0.373 | 0.447 |
| refined Euler, step 8 | 0.465 | 0.449 | 0.462 | 0.501 |
| uniform Euler, step 100 | 0.640 | 0.623 | 0.625 | 0.648 |

The design had guessed 32. But the first two words of each row have lower differences along x, and are far larger than the rest, so a group must be shorter than a row. Four words are also one AVX2 vector. Each lane has its
own bit stream, and all lanes have the same position, so packing is a shift of the whole vector and has no branch. No library was used: those for bit packing that we know work on blocks of 128 integers or more.

CPU nanoseconds per byte of `compress_chunk`, with its full decoding check, and the stored share. Best of 5 timings per chunk, on a loaded machine, where repeated runs differed by a third:

| | heat | refined Euler | uniform Euler, step 100 | `light_kernel` (noise) |
|---|---|---|---|---|
| packed | 0.42, 0.346 | 0.41, 0.455 | 0.40, 0.622 | 0.46, 0.890 |
| LZ4 | 1.09, 0.305 | 0.86, 0.416 | 0.83, 0.639 | 0.47, 0.876 |
| Zstandard | 2.41, 0.279 | 2.05, 0.393 | 2.15, 0.612 | 1.18, 0.833 |

The transform has an AVX2 clone too, whose gain was within that noise. In whole runs on an idle machine, a fixed price that selects packing lowered the CPU time of `heat` from 728 and 772 ms a step to 676, and left its elapsed time as it
was. The measured price is 15 to 25 ns there, at which LZ4 is about as good, so runs use both.

Only a batch with a packed frame has segment version 3. Replicas compact a segment independently and must get equal bytes, and a run's own older build must still read what `prune` has rewritten.

## The disk's time is not always lost

Counting the disk's elapsed time was wrong after all. When 24 nodes sync on one disk together, each waits for the others' bytes too, though no worker waits. With the better
ratio the synthetic fields then seemed worth compressing, which cost 1.5 to 2 points of lost time. The disk's share now has a weight, which rises with each commit that
the computation waits for, and falls by 3% with every other. `uniform` and `campaign` stay uncompressed on one machine, and Euler on 16 nodes is compressed 2.2 to 2.5x.
The final commit counts in advance: without that, heat with every 100th step committed wrote its last step uncompressed, while nothing else ran.

## The archive

It is written rarely and kept for long, so a byte is worth more there than on a fast link. Frames are copied as they are, which also saves their decompression. Other chunks
are compressed under the node lock, which is released after each 128 KiB (at first 2 MiB, or 3 to 5 ms). A worker could be in a task for hours, so it cannot do that. Compressing kept steps in the workers was rejected, because the step at which a run stops is not known in advance.
