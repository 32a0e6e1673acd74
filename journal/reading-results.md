# Reading results

## Problem

In 0.1 the only way to plot the time or the mass was to keep and export every step, or to write a C++ client that knew the
round numbers. Any question about one corner of the mesh read the whole step.

## Scalars in the commit

Scalars live in the patches' descriptors, which retention deletes. Two ways to get them into the commit were considered:
a new call of the core API that needs no communication, since all patches agree, or one more persistent reduction at the
end of the step. The second needs no change to the engine or to a format, and nothing awaits it, so it was built.

Its cost, with 256 patches of 4 x 4 cells and a trivial kernel on 3 nodes for 1,500 steps, which is the worst case:
`process_cpu_s` was 8.76, 8.50 and 7.82 without a scalar, and 9.09, 8.45 and 8.95 with one. That is about 1 microsecond per
patch and step, within the noise of a busy machine. Programs without scalars pay nothing.

## Times

Stopped runs of `tests/changing_application.cpp`, built with `-O1`, from the page cache of a busy machine. The figures are the
best and worst of 3, in seconds. *Large* has 64 x 64 root patches of 32 x 32 cells and 2 levels of refinement: 224 MB per step. *Long* has 4
patches and 30,000 kept steps.

| | small | large, archive | bytes read | long |
|---|---|---|---|---|
| `export` | 0.02 | 0.10-0.19 | 225 MB | 1.29-2.90 |
| `--box`, 1% of the area | 0.02 | 0.02 | 4 MB | 1.51-1.91 |
| `--level` | 0.02 | 0.04 | 91 MB | 1.52-1.94 |
| `--field`, a quarter of the large state | 0.01-0.02 | 0.06-0.07 | 58 MB | 1.44-1.49 |
| Python, all patches | 0.03 | 0.23-0.27 | | 1.56-1.61 |
| Python, the box | 0.02-0.03 | 0.04-0.05 | | 1.59-1.76 |
| `series` | 0.02 | 0.02 | 0.1 MB | 0.07-0.09 |
| Python, series | 0.01 | 0.01-0.02 | | 0.09-0.11 |

The worst gap was not the size of a step but the length of the run: reading 4 patches took 1.5 s, because the reader indexed
every batch of every segment. It now reads each segment's first header, indexes the one segment per writer that should hold the step,
and indexes the rest only if the listing does not match the commit. Python's read of step 4 fell to 0.20-0.21 s, and `export` of step
20,000 takes 0.44-0.84 s. Segments have no index of their own, so those few are still scanned whole.

Python also ran `status` to learn the field names, which counts the copies of every step: 3.1 s on the long run. It now uses
`status --configuration`. `status` itself opened a file for each of 372,000 small reads, and merged every
step's listings on one thread. It now reads ahead where batches are small, sums each distinct batch's record count and digest with a thread per
segment, and lists only the steps whose sums differ from their commit. With 30,000 kept steps on a busy machine, a development build fell from
9.3 s of CPU time to 1.6 s, and answers in 0.25 s. Counting from the headers alone would halve that, but duplicates could then hide a loss.
