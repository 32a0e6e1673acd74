# Compressing halos and moved patches

**Problem.** Refined Euler on 27 one-core machines sends 4 MB of halos per node and step, and up to 13 MB of patches after a regrid. A megabyte
costs those machines 19 ms at both ends together, and the step's tasks take 36 ms. Ranges of ids leave 27% of the halos remote and cubes 25%, so
placement cannot remove these bytes.

Milliseconds per step over 40 steps with one commit. The runs of a row alternated. The codec times are nanoseconds per byte on a busy
development machine, for smooth faces of 20 KB.

| codec | pack, unpack | ratio of halos, of patches | with | without |
|---|---|---|---|---|
| The stored chunks' byte planes and LZ4, with differences at inferred strides | | 1.8, 2.3 | 269, 270 | 306, 295 |
| The same, after that codec began to restart its differences in each row (7c713a9) | 5.0, 1.5 | 1.8, 2.2 | 328 | 303 |
| **Inferred strides, and a 4-bit length per word** | 0.7, 0.6 to 1.4 | 1.5, 2.0 | 253, 234 | 288, 292 |

- The very first pair of runs gave 358 with the first codec against 326, and the idea was nearly dropped. One of its first steps had taken 1.7 s.
- The stored codec hashes three times and decodes each frame again, which a link with a MAC does not need. Rows of two cells made it slower still,
  and half of the second row's time was the search for the strides. Speed matters more than the ratio here.
- A message has no declared shape. But the lengths of its rows and planes divide its own, so a greedy search over the divisors, on 16 sampled words, finds them.
- The codec runs under the node lock, so its time is not divided by the worker count, while a byte's cost is. It is therefore off on nodes with many workers
  unless their bandwidth is low, and on any link under 1 ns a byte.
- The synthetic workloads' chaotic fields give 1.01, so one piece in 127 is sampled and the rest is sent as it is. `light_kernel` gains nothing.
- As with [stored chunks](compression.md), the ratio will fall as a flow develops. That was not measured for halos.
