# The cost of storing every step

## Problem

On `uniform.toml` a 1-core node writes 1.1 MB and receives 2.2 MB every 100 ms, and storage may use about 2 ms of CPU
for it. The figures below are from a shared virtual machine (ext4, virtio) under other load, so they are CPU times, with
all runs given.

## The system calls alone

A loop that appends 1.08 MB to each of 3 files, with one `fdatasync` each, and starts new files every 32 rounds:

| method | CPU per round, ms | sleeps per round |
|---|---|---|
| page cache | 2.14, 2.19, 5.43 | 10 to 14 |
| page cache, overwriting old files | 0.85, 0.98, 1.37 | 8 to 12 |
| `O_DIRECT` from a staging buffer | 0.69, 0.91, 1.41 | 9 to 10 |
| the same with `fallocate` | 0.80, 0.89, 0.98 | 9 |
| the same, overwriting old files | 0.69, 0.79, 1.15 | 8 to 9 |
| `O_DIRECT`, staging buffer in huge pages | 0.55, 0.86, 0.95 | 9 to 10 |
| the same with `O_DSYNC` | 0.58, 0.77, 0.98 | 9 to 10 |
| the same, overwriting old files | 0.43, 0.61, 0.68 | 7 to 8 |

We use `O_DIRECT` with huge pages. Preallocation and `O_DSYNC` gain nothing. Reusing files would save about 0.2 ms a
round, most of it per sync, which grouping (below) already divides by four. It would leave stale bytes behind the end of
every segment for start-up and `verify` to tell from corruption, so it was not built.

## Grouping short steps

In the real node the disk thread took 2.0 to 2.9 ms a step, three times the loop above. Encoding was not the cause: the
functions that count, group and encode records were about 0.2% of the profile. The thread slept 19 to 25 times a step,
for 3 segment syncs and the control log, and each wake-up preempts the worker.

So steps under 250 ms are flushed in groups of 2 or 4 that end at multiples of the group size. Their batches share one
message, one write and one sync, and their commits arrive together. Three nodes, 100 steps, alternating:

| | disk thread, ms per step | its wake-ups per step | peak memory, MB |
|---|---|---|---|
| every step | 2.79, 2.02, 2.50 | 24, 19, 21 | 30, 26, 26 |
| groups of 4 (and huge pages) | 1.22, 1.42, 1.18 | 7, 10, 9 | 41, 44, 43 |

The cost is up to 0.5 s between acknowledgements, and up to 3 more short steps to run again after a failure.

## When to send within a step

We first sent a group at 2 MiB, to overlap replication with the step. That makes two groups of the 3.2 MB of
`campaign.toml`. Simulated lost time, 16 nodes, 20 steps, 3 seeds:

| group size | `slow` | `fast` |
|---|---|---|
| 2 MiB | 15.7, 15.7, 15.8% | 1.64, 1.57, 1.58% |
| 4 MiB | 15.0, 14.6, 14.8% | 1.52, 1.58, 1.58% |
| 8 MiB (chosen) | 14.9, 14.4, 14.7% | 1.51, 1.54, 1.53% |

## Large states

Six real nodes, each rewriting 48 patches of 1 MiB a step, with 2 MiB groups, stored 27.4 GB in 12.7, 12.0 and 12.8 s:
2.1 to 2.3 GB/s. Six parallel `dd oflag=direct` on the same disk, between those runs, wrote 2.0 and 2.2 GB/s. The disk
is the limit.

## Reading

`verify` read record by record in patch order, which is not the order on disk, and read unchanged chunks again for each
step. It now reads each segment once from start to end, and falls back to records only where it finds corruption. With
one thread per disk as well, 3.5 GB take 2.5, 2.5 and 3.9 s from a cold cache, against 10.5, 10.9 and 13.2 s.

Prefetching the surrounding MiB with `posix_fadvise` did not help a cold `export` of 635 MB (2.6, 3.1 and 5.0 s against
2.8, 3.3 and 5.5 s), and was removed.

## Writing received batches in place

A replica copied each batch to the staging buffer, because the message's header left it unaligned. The transport now
allocates a large bulk message so that it *ends* on a page boundary. The batches are the last field and a whole number
of pages, so they are aligned without the transport knowing their format. The owner still stages its copy: its chunks
are hundreds of small blocks that `O_DIRECT` cannot take, even through `pwritev`.

CPU time outside tasks, 24 pinned nodes on an idle machine, one build with a switch, alternating:

| | `uniform`, 40 steps | `drift`, 20 steps | `large_state`, 10 steps |
|---|---|---|---|
| staged | 11.1, 11.3% | 9.1, 8.9% | 18.1% |
| in place | 10.4, 10.7% | 8.6, 8.0% | 15.9% |
| in place, and huge pages in all of malloc | 10.8, 9.5% | 8.4, 7.5% | 13.9% |

## A state of 6 GiB that hardly changes

`heavy_patch.toml` lost about 80% in 24 steps, with a median commit gap of 0.02 or 0.31 s, and took 1.25 GB per node.
These had three separate causes.

1. **The bursts were group commit.** Its steps of 0.2 s were flushed in pairs, so a gap was two steps or none. Steps are
   now grouped only below 150 ms, above which a flush's fixed cost of about 1.5 ms is under 1% of the step.
2. **The memory was copy-on-write.** We had assumed that running ahead costs nothing, because unchanged chunks are only
   referenced. But the *first* record shares each 64 MiB block until step 1 commits, and step 2 writes 64 KiB of it, which
   copies the block. The congestion limit did not prevent that: it counted only unsynced bytes, and was evaluated after
   the patches had entered step 2. It now counts all uncommitted bytes, at each record, against 256 MiB.
3. **The idle time is the first commit.** It writes 19 GB to the one disk, which took 7 to 20 s, and 24 steps compute for
   only 4 s.

Hiding the first commit would take running about 55 steps ahead, and so a second copy of every large block, or records
that give up single chunks to a writing task. The first doubles the memory. The second lets tasks write to bytes that
sockets and the disk may be reading. Neither was built: the cost is once per invocation.

In 120 steps the median gap is now 0.200 to 0.217 s in four runs, and the largest node takes 707 to 718 MiB, against
566 MiB with `--policy none`. Two things are unexplained. The first commit took 17 to 20 s in five runs with stealing, and
7 and 13 s in two without, although the bytes are the same, and neither the simulator (12 nodes) nor 5 real nodes show a
difference. The runs without stealing came after a lighter load, so the disk's cache may be the cause. And each run has a
gap of about 3 s; where we looked it was near step 100, when the first segments of 320 MiB are replaced. Replacing them on
4 nodes cost nothing.

## Why storage seemed to reach only half of `dd`

Runs stored 53 to 105% of `dd`'s rate. The probe wrote 4 GiB and the run 30 GB, and the virtual disk absorbs a short
burst: in turn on one machine, 4 GB of `dd` ran at 1.75, 1.25 and 1.34 GB/s, the run at 1.13, 1.29 and 1.17, and 29 GB of
`dd` at 1.07, 0.79 and 0.83. `/proc/diskstats` showed the disk busy throughout the run. The probe now matches the run.

## The early send

On separate machines, a node that passed 8 MiB near the end of a step sent its copies at once, and delayed its halos by
130 ms. The limit is now 32 MiB. Its own effect was not measured.

## Deleting at the same step

`uniform.toml` on 24 nodes with one disk waited for storage 5% of the time. We had put that down to the disk's bandwidth,
since a step writes 75 MB in 0.1 s. But the times of the commits showed a single gap of 1.1 s instead of 0.4 s, before step
45 and about every 36 steps after it, and none without `--keep-last`. All writers fill their segments together, so 72 files
of 34 MB were deleted at once. The file system is mounted with `discard`, which we presume to be the slow part.

Delaying each deletion would hold more disk space, and reusing files leaves stale bytes. Instead each writer's first
segment ends at a random size. Lost time in %, 24 pinned nodes, three alternating runs:

| | `uniform`, 200 steps | its wait for storage | `drift`, 40 steps |
|---|---|---|---|
| before | 11.1, 15.1, 15.3 | 2.4, 6.8, 8.2 | 7.2, 7.9, 7.6 |
| staggered | 9.4, 10.0, 8.6 | 0.0, 0.9, 0.0 | 7.7, 7.8, 7.2 |

Segments whose size follows from a large state, as in `heavy_patch.toml`, still end together.

## Reusing files after all

With real kernels the disk's elapsed time matters, not the CPU time. Three synced `O_DIRECT` copies of 32 MiB took 1.27 ns per byte of state in new files and 0.83 in
reused ones on the large machine, and 0.98 against 0.67 to 0.73 on a one-core machine. `fallocate` gave 1.06 and 0.93.

The stale bytes that we had feared are harmless: a batch header names its segment and offset, and the scan already skipped all others. They are truncated when
the file is closed. [Compression](compression.md) has the gain in a whole run.
