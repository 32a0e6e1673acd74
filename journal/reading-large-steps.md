# Reading large steps

**Problem.** `export`, `verify` and Python read 0.4 to 1.2 GB/s. One thread opened a file for each record, then read, hashed and decompressed it, and
wrote the result. The goal was 5 GB/s from cached files, in bounded memory.

## Roofline

A profile of the export of a smooth state: 19% sums of differences, 18% LZ4, 14% copies, 10% byte planes. All of it is per record, about 0.7 ns a byte, so
4 cores reach the goal. The consumer stays serial, since its callers want patch order. One thread writes a new tmpfs file at about 1.5 GB/s here, and
a disk's sync is slower. So only a consumer that keeps nothing, or several processes, can reach the goal.

## Options

| option | verdict |
|---|---|
| Loops over windows of records, with a barrier between reading and consuming. | Not built. The consumer and the readers would take turns. |
| Each thread writes its records at their offset in the output. | Not built. It serves only raw files, and buffered writes to one file take its inode lock. |
| A cache of descriptors in the disk object. | Not built. Control files are replaced, and a client with 1,000 directories would exceed its limit. |
| **Threads read jobs of 512 KiB, up to 64 MiB ahead of the consumer.** | Chosen. A job keeps its last file open. That is safe for verified bytes only, hence a scope. |
| **`verify` divides batches and records between threads, instead of directories.** | Chosen. An archive is one directory, and had one thread. |
| **`--shard`**, by patch count | Chosen. Step 0 has no sizes before it is computed, and one rule serves all sources. Bytes per shard differed by 3.4 times in a test with uneven payloads. |

## Results

Seconds, median (range) of 3 alternating runs against 56704e1, on 16 cores of a shared machine, with all files in tmpfs. The states are step 4 of `nudge_heat`:
2.1 GB in patches of 32^3 cells, and 0.45 GB in 110,592 patches of 8^3. These are gains of all changes together.

| command | large patches, before | after | small patches, before | after |
|---|---|---|---|---|
| `export` of an archive to /dev/null | 1.03 (0.97 to 1.23) | 0.35 (0.28 to 0.41) | 1.18 (1.14 to 1.39) | 0.37 (0.34 to 0.45) |
| the same of data directories | 1.09 (1.03 to 1.16) | 0.32 (0.26 to 0.46) | 1.57 (1.48 to 1.74) | 0.73 (0.66 to 0.76) |
| `export` of an archive to a file | 2.11 (2.02 to 2.44) | 1.50 (1.41 to 1.82) | 1.72 (1.51 to 1.79) | 0.59 (0.57 to 0.69) |
| `verify` of an archive | 1.01 (0.94 to 1.03) | 0.14 (0.13 to 0.18) | 1.00 (0.98 to 1.11) | 0.35 (0.31 to 0.39) |

So large patches are read at 6 GB/s and verified at 15, with a peak of 157 MB of memory. These miss the goal:

- **A file** gets 1.4 GB/s, the rate of one writer.
- **Patches of 4 KiB** get 0.6 to 1.2 GB/s. A third of the CPU time is in the main thread, mostly decoding and sorting the listings before the first record.
- **Python** gets 1.2 GB/s instead of 0.4, with one copy fewer and a pipe of 1 MiB. With 4 KiB patches the interpreter limits it to about 0.1. Reading every
  header field into a NumPy array made that case 20% slower, and was undone.
- **NetCDF and plotfiles** are written by one thread, at 0.6 and 0.8 GB/s (one run each).
- **A running cluster** serves records from its event loops, which is unchanged.

Two tests of a `prune` during a read relied on a full pipe to suspend the reader. With read-ahead, their step of 2 MiB was read before the prune began. They now
run once on one core, and once with a step beyond the window.

## Small patches

Milliseconds for 3 runs each, on 16 cores of a machine at a load above 100. The small state has 0.45 GB in 110,592
patches, and the large one 1.1 GB.

| command | before | after | change |
|---|---|---|---|
| `export` of small patches from data directories to /dev/null | 1147 to 1259 | 796 to 807 | The directories' listings load in parallel, and are merged once. |
| the same from an archive | 577 to 738 | 484 to 625 | The consumer wakes a reader only when half of the window is free. |
| `read_patches` of small patches, one run | 3760 | 1420 | It touched the progress file for every patch, which took longer than the read. |
| `read_mesh_patches` of the same, one run | 5300 | 2320 | That, and `transpose` in place of `moveaxis`. |

| target: 5 GB/s | measured | cause of the gap |
|---|---|---|
| Large patches, kept by nobody | 4.4 to 6 GB/s | |
| Large patches to a file | 0.9 GB/s under that load, 1.4 without | One thread's writes of new pages took 1.0 s of 1.2. Buffered writes to one file take its lock, so `--shard` is the remedy. |
| Patches of 4 KiB | 0.6 to 0.9 GB/s | The main thread sorts the listings and passes on each record, about 4 us for each. |
| Python | 0.9 to 1.1 GB/s; 0.2 to 0.3 with 4 KiB patches | A pipe copies twice. The interpreter takes 4 us per patch, or 10 us per mesh patch. |
