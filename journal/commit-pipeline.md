# Committing every step without stopping the computation

**Status.** [Steps](#steps) 1, 2, 3, 5, 6, 8, 11 and 12 are built, several of them differently from this design: see [disk-queues.md](disk-queues.md), [link-threads.md](link-threads.md),
[bit packing](compression.md#bit-packing) and [diskless-hosts.md](diskless-hosts.md). Steps 4, 7 and 10 are partly built, and step 9 is not. [commit-costs.md](commit-costs.md) has today's costs per byte, and
[Targets](#targets) the results. The roofline, the causes and the text of the steps describe the code before any of this.

**Problem.** With every step committed, nodes of many workers idle 25 to 72% on real kernels, because computing, compressing, sending and writing take
turns. Measured at d32fc89 on an idle machine with 32 cores:

| | d32fc89 | goal |
|---|---|---|
| Euler on one node of 28 workers, with two more nodes for the copies. With rare commits it takes 38 ms a step. | 100 ms | 50 ms |
| state that such a node commits over TCP | 0.75 GB/s | 3 GB/s |
| `strong_scaled`, `light_kernel`, `heat` and `euler` in `benchmarks/many_core_suite.py`, with the gains of [the engine](two-plane-engine.md) | 1x | 2.0x, 1.6x, 2.8x, 2.6x |
| rate at which one node stores, if its disk is the limit | | 90% of `dd`'s |

These must stay true: committed means synced on 3 nodes; each frame has been decoded once before it is sent; each replica checks what it stores; each
segment can be read alone; no digest depends on a schedule or a measurement; a node of one worker gets no slower; the memory bound holds.

## The roofline

CPU nanoseconds per byte of each operation alone, on a shared AMD EPYC virtual machine with AVX2 under a load of 2 to 3 times its cores. One run. The
codec's rows are the better of two timings of each chunk, which was in the cache. *Euler* is step 100 of `nudge_flux_euler` with 128 x 64 x 64 cells, and
*heat* is step 20 of `nudge_heat`, both with patches of 16^3 cells. The encoding is second differences, with LZ4 on every plane.

| per byte of state, in the worker | Euler | heat | random words |
|---|---|---|---|
| copy; XXH3 hash (each) | 0.022 | 0.024 | 0.026 |
| differences along 3 axes | 0.34 | 0.18 | 0.40 |
| split into byte planes | 0.07 | 0.07 | 0.07 |
| LZ4, and the copy of planes that it cannot shrink | 0.53 | 0.47 | 0.53 |
| check: LZ4 decoding | 0.09 | 0.15 | 0.03 |
| check: join of the planes | 0.06 | 0.06 | 0.06 |
| check: sums along 3 axes | 0.30 | 0.16 | 0.34 |
| **`compress_chunk`**, with 1 to 2 hashes and 2 copies | **1.48** | **1.10** | **1.44** |
| the same with Zstandard | 2.51 | 2.64 | 1.88 |
| stored share with LZ4; with Zstandard | 0.64; 0.61 | 0.31; 0.28 | 1; 1 |

| per stored byte | once | times on a node | thread |
|---|---|---|---|
| GMAC (OpenSSL 3.0) | 0.135 | 4 | event loop |
| `write` to a loopback TCP socket | 0.25 to 0.32 | 2 | event loop |
| `read` from it | 0.29 to 0.36 | 2 | event loop |
| alignment or staging copy, from DRAM | 0.14 | 1 | event loop under the node lock, or disk thread |
| a replica's hash, from DRAM | 0.085 | 3 | disk thread |
| write to tmpfs: reused file; new file and its deletion | 0.30; 0.76 | 3 | disk thread |
| `O_DIRECT` write to ext4, CPU time only | 0.10 to 0.13 | 3 | disk thread |

So a stored byte takes 1.8 ns of the event loop, and 1.2 to 2.5 ns of the disk thread on tmpfs. One thread of each kind limits a node to about 0.55 GB/s
of stored bytes, whatever its workers. A node that only sends needs 0.8 ns, and 3 GB/s therefore need at least 3 link threads there, 2 on each replica, and 2
segment writers on each disk.

For `heat` in the suite a node has 43 MB of state and stores 13 MB a step. That is 23 ms of the loop, 16 to 32 ms of the disk thread and 5 ms of each worker,
beside about 12 ms of computation. Their sum is near the measured 78 ms, and their maximum near the goal of 28 ms. **Overlap comes first, then more
threads, and the codec last.** The codec matters most on nodes of few workers, where all of this shares the cores.

## Why the stages take turns

1. `RecordWriter` sends a group before its step ends only at 32 MiB *per worker*, which no step of the suite reaches.
2. `FlushScheduler` holds steps under 125 ms back for up to 4 steps, however large they are, unless the writer is congested.
3. The writer is congested at the oldest step plus 12 MiB, for any number of workers. Step t + 1 then stops until step t has committed.
4. A segment has 5 to 12 MiB in flight, in messages of up to 4 MiB. With 5 MiB, one message is sent, written and acknowledged before the next leaves.

## Options

| option | verdict |
|---|---|
| No compression. | Measured: 1.6 to 1.9 times slower, because the loop and the disk thread are serial. Try again after steps 6 and 7; the cost model will then choose it by itself. |
| No decoding check. | Measured as a bound: 7 to 16%. It would let a fault of the codec or of the workspace's memory commit a step that cannot be read. |
| Checking only LZ4, by comparing the planes. | Saves 0.2 to 0.4 ns, but leaves the transform unchecked. Step 3 saves most of that at full strength. |
| A chain: the writer sends one copy, and that replica forwards it. | Moves bytes between nodes without saving any, and adds a hop to each failure case. |
| `MSG_ZEROCOPY`, kernel TLS, `io_uring`. | Each saves at most one of four costs per byte, and is missing or disabled on many clusters' kernels. Reconsider behind `DataLink`. |
| Running the whole event loop on several threads. | Every handler would need the node lock again, and the simulator would no longer run the same interleavings. |
| **Bytes on data threads, decisions on the event loop.** | Chosen. Protocol classes keep one thread and their code. They handle one event per message of 1 to 4 MiB. |

## Steps

Each can be merged alone, in this order unless it says otherwise. Paths are under `src/`.

| step | files | estimated gain |
|---|---|---|
| 1. **Built.** Records leave early. | `storage/{record_writer,write_limits.h}` | 5 to 10% on `heat` and `euler` |
| 2. Held and in-flight bytes grow with the workers. | `storage/{record_writer,replicated_segment}` | 15 to 30%; not seen so far |
| 3. **Built.** A vectorized transform, with the same frames. | `storage/chunk_codec`, new `storage/chunk_transform` | 25 to 40% of `compress_chunk` |
| 4. **Partly built.** No copy of records under the node lock. | `storage/{replicated_segment,segment_format}` | 0.14 ns of the lock per stored byte |
| 5. The log has its own disk thread. | `platform/{disk,linux_disk,disk_thread}`, `consensus`, the simulated disk | 1 to 3 rounds of 16 MiB less commit latency: 5 to 50 ms |
| 6. Several segment writers. Needs step 5. | `platform/{linux_disk,disk_thread,directory,spare_files}` | tmpfs: 2 to 4 times the stored bytes per second |
| 7. `DataLink`, without new threads. | `transport/{tcp_connection,tcp_network,frame_writer,frame_reader,host}`, new `transport/{data_link,tcp_data_link,shared_memory_link}` | none; about 100 lines fewer |
| 8. Link threads for the bulk lane. Needs step 7. | `transport/{tcp_network,peer_stream,handshake,link_estimator}`, new `transport/link_thread` | 0.55 to about 1.2 GB/s per node; halos no longer wait for copies |
| 9. Several open segments per writer. Needs steps 6 and 8. | `storage/{record_writer,replica_selector,storage.h}`, `engine/finished_step` | 3 GB/s at 28 workers |
| 10. Halos and archive parts are compressed without the lock. | `routing/{router,batch_compressor}`, `archive/archive_parts`, `platform/executor.h` | 2 ns of the lock per compressed halo byte; no stall of 3 to 5 ms per archived batch |
| 11. Bit packing instead of LZ4. Changes the format. | `storage/{chunk_codec,record_compressor,segment_format}` | `compress_chunk` at 0.35 ns |
| 12. Diskless hosts. Independent. | `invocation/options`, `platform/spill_files`, `archive/archiver`, `storage/redundancy_warnings`, `scripts/campaign.sbatch` | none; a supported setup |

**Step 1.** On one-core machines early copies [delay the node that everybody waits for](replication-timing.md), so nodes of under 4 workers keep their limits.
Larger ones send a group at 2 MiB, and never hold a step of over one group back for a group commit. `choose_write_limits` has all such values.

**Step 2.** Holding two whole steps costs one more copy of the stored state, which [exceeds the memory bound](#what-failed) if it does not compress. So limit
the held bytes by a share of the uncompressed step, such as 1.25 times its size, which lets a state that compresses well run a whole step ahead.
Raise the window to 4 messages per link thread together with step 8, and measure it on real links.

**Step 3.** `transform_run` followed each line through the whole chunk. With a stride of 2 KiB, its loads fell into few sets of the L1 cache, which is why
Euler's 64 KiB chunks cost twice as much per byte as heat's 32 KiB. It now works in memory order, on vectors of 16 bytes. Only the sums along x are serial.
The axes keep their order, because they commute only if each stride divides the next. AVX2 clones are left to do, for an estimated 0.1 ns.

**Step 4.** `send_batches` copies a batch of small chunks into one buffer, because each piece costs an `iovec` and a GMAC call per link. Nodes of 4 or more
workers now do so only below a mean of 2 KiB, instead of 16 KiB. To remove the rest, let the worker do it:
`compress_record` appends frames to a per-worker slab of 256 KiB, and `SegmentEncoder::add_chunk` merges a piece with its predecessor if they are
adjacent in one buffer. `encode_records` (metadata, LZ4 and a hash table entry per chunk) moves to the group's thread in step 9.

**Step 5.** `Disk` promises that operations complete in order. Callers rely on that within one file, and between the label, the stamp and the log. Add
`Disk::get_segment_queue()`, which returns a second `Disk` over the same directory, and give it to `ReplicaStore`, compaction and the scrubber. Nothing may
then assume an order between the queues: a segment is deleted only from the callback of the write that permits it. `is_stalled` is true if either queue is, and
`get_free_bytes` is the newer measurement. The simulated disk gets two queues with independent delays, so that the power-loss campaigns cover the reordering.

**Step 6.** `ceil(workers / 8)` threads, at most 4, selected by the hash of the file name, which keeps each file in order. `SpareFiles` becomes shared,
under a mutex. A compaction reads one file and writes another, and already waits for each callback. `get_write_seconds_per_byte` is the threads' mean over
their number. Measure against `dd oflag=direct` with the same total size, because [a virtual disk absorbs bursts](storage-write-path.md#why-storage-seemed-to-reach-only-half-of-dd).

**Step 7.** TCP keeps the control lane, discovery, clients, the handshake and stall detection. The other lanes use this interface:

```cpp
class DataLink {
 public:
  virtual Buffer allocate_buffer(std::size_t size_bytes) = 0;  // Memory that `send_message` need not copy.
  virtual void send_message(Lane lane, MessageType type, BufferChain payload) = 0;
  virtual bool make_progress(DataLinkHandler& handler) = 0;    // Calls on_messages or on_failure. False if idle.
  virtual std::uint64_t get_queued_bytes() const = 0;          // Thread-safe.
};
```

`TcpDataLink` owns `FrameWriter`, `FrameReader` and both `Authenticator`s. `SharedMemoryLink` owns the arenas and the descriptor passing, which removes
`is_private_` from `TcpConnection` and `add_shared_segment` from `FrameWriter`. Run the cases of `tcp_network_test.cpp` against both.

**Step 8.** A node of 8 or more workers starts `ceil(workers / 8)` link threads, each with its own `io_context`. The first bulk message to a member opens one more
connection per thread, whose `Hello` has the thread's index and whose keys are derived from new nonces; raise the wire version. Only replication partners
get them, so connections do not grow with the cluster. A link thread posts whole messages to the loop, at most 16 MiB ahead of it. Order is needed per
segment only, so `Network::send` gets a stream index, and `PeerStream` numbers and retains each stream by itself. A failure of any connection fails
the peer's link as today, and rerouted traffic uses the control connection. `LinkEstimator` must sum the threads' costs and divide by their number, or the
compressor overvalues a byte. Pinned nodes leave one core per link thread free. The simulator needs only streams that overtake each other.

**Step 9.** `RecordWriter` has one rolling segment per link thread, and a patch's stream is a hash of its id, so unchanged chunks stay in their segment. The
chunk generation becomes one per stream. All streams use the same replicas, which keeps the number of replica sets, and so the chance of a loss. Readers
already merge any number of segments per step.

**Step 10.** `Router::send_batch` assigns the delivery mark, submits a background job and queues a slot per peer; slots are sent in order as their jobs
end, and an epoch drops them. The receiver passes the packed payload on, and the consuming worker unpacks it. `PartWriter` submits `compress_record`
and `is_batch_intact` as jobs of the lowest priority, with one batch in flight. With step 10 of the engine's design, the sending worker packs its own outbox instead.

**Step 11.** An ideal code of the bit lengths is
[as small](compression.md#choosing-the-order-and-the-codec-per-plane) as LZ4's output. So pack each 32 differences at the width of the largest, in the pass that
computes them. This needs segment version 3, a sample of version 2 in `tests/stored_runs`, and a tenth candidate in `RecordCompressor`.

**Step 12.** If `FileSystemInfo::is_in_memory`:

- The default memory budget is divided by `1 + 3 * (keep_last + 2)`, and the survey counts the directory's bytes against it. Refuse a run without `--keep-last`.
- `SpillFiles` writes nothing and reports congestion instead, since a spill frees no memory. Checkpoints then bound the retained messages.
- `--archive-interval SECONDS` makes the root log the newest committed step as kept once that time has passed since the last kept one. It is a log entry,
  so every node and the offline archiver apply one rule.
- `status` prints the newest archived step, and the steps and time since then, as what a loss of all power would cost.
- The job script puts the data directories under `/dev/shm`, and requires an archive. A test kills two hosts and deletes their directories, ends the job,
  deletes all directories, resumes from the archive in a new job, and compares every digest.

## Results

**The machine was shared, with a load of 30 to 100 on 32 cores, and nothing was pinned.** Elapsed times vary by a factor of 2 between runs, so only the codec's
CPU times, the idle shares, the memory and the simulated figures are firm. Repeat these on an idle machine. Every real run's digests equalled the reference's.

### The codec

CPU nanoseconds per byte of `compress_chunk` on the roofline's data; median (range) of 3 alternating runs, each with the best of 5 timings per chunk. The frames
of 20,000 random sizes, layouts and orders were the same before and after the transform changed, and those of 3,000 in every variant.

| | Euler, LZ4 | heat, LZ4 | random words, LZ4 | random words, no codec |
|---|---|---|---|---|
| before | 1.79 (1.52 to 2.20) | 1.57 (1.14 to 1.67) | 1.62 (1.62 to 1.66) | 1.39 (1.39 to 1.44) |
| differences in memory order | 1.20 (1.19 to 1.29) | 1.05 (1.04 to 1.26) | 1.31 (1.30 to 2.10) | 1.10 (1.09 to 1.87) |
| **and `memcpy` for uncompressed planes** | 1.14 (0.90 to 1.34) | 0.96 (0.96 to 0.97) | 0.69 (0.69 to 0.69) | 0.50 (0.49 to 0.50) |
| and planes offset by 320 bytes (removed) | 0.88 (0.87 to 0.90) | 0.96 (0.95 to 0.98) | 0.68 (0.68 to 0.75) | 0.49 (0.49 to 0.50) |

The roofline's row for LZ4 was misread at first. Most of its time on incompressible planes was `std::ranges::copy`, which g++ 12 compiles to a loop over single
bytes, at 0.55 ns. It showed when a frame without any codec took as long as one with LZ4. The profile blamed `compress_chunk` itself, so the first guess was
cache conflicts between the planes, and offsetting them changed no best time. Step 11 therefore gains less than its estimate. Other byte copies in `src/mesh` and `src/graph`
use `std::ranges::copy` too, and were not measured.

In whole runs the codec's gain is within the noise. Milliseconds per step on 3 nodes of 8 workers, before and after both changes: `heat` 268 (178 to 268) and
257 (207 to 264); developed Euler 75 (51 to 82) and 47 (40 to 52); `light_kernel` 285 (262 to 291) and 287 (266 to 433); refined `euler` 305 (291 to 772) and 403 (280 to 451).

### Early records

Step 1 with the lower copy threshold of step 4, against its parent. 3 nodes of 8 workers over TCP, 3 alternating runs. *Developed Euler* has 128 x 64 x 64 cells and 100 steps.

| | ms per step, before | after | idle | peak MiB |
|---|---|---|---|---|
| `heat`, 20 steps | 217 (189 to 225) | 97 (94 to 138) | 65% to 37% | 193 to 172 |
| developed Euler | 23.1 (21.9 to 36.5) | 19.6 (17.6 to 22.4) | 57% to 54% | 117 to 109 |
| `light_kernel`, incompressible, 10 steps, `--cost-scale 0.1` | 639 (503 to 726) | 516 (486 to 569) | 36% to 27% | 477 to 472 |

Early sending [once harmed](many-workers.md) nodes on slow links, with one burst of 32 MiB near the step's end. Groups of 2 MiB throughout the step do not.
**Simulated** milliseconds per step on 4 nodes, one seed; not checked on separate machines:

| workload, workers, network | before | after |
|---|---|---|
| `strong_scaled`, 8, `fast` | 59.5 | 41.9 |
| `strong_scaled`, 8, `slow` | 369.5 | 362.8 |
| `light_kernel`, 8, `fast` | 466.3 | 452.4 |
| `campaign`, 8, `slow` | 1510.1 | 1487.2 |
| `drift`, 8, `medium` | 425.0 | 409.8 |
| `uniform`, 4, `slow` | 204.7 | 197.3 |
| `drift`, 1, `slow` | 520.0 | 520.0 |

Real nodes of one worker took 101 (87 to 114) ms for a step of that Euler case before all changes, and 101 (87 to 118) after them. The fault campaigns' states are
too small for early groups, so 140 seeds also ran in a temporary build with groups of 2 KiB, and passed.

### What failed

Each switch of a temporary build, on `heat` as above:

| | ms per step | idle | peak MiB |
|---|---|---|---|
| none | 188 (114 to 197) | 55% | 190 |
| groups of 2 MiB, no group commit | 119 (81 to 137) | 35% | 182 |
| two held steps, no group commit | 141 (90 to 157) | 37% | 196 |
| both | 129 (106 to 138) | 28% | 190 |
| both, and a window of 16 MiB | 124 (109 to 159) | 27% | 205 |
| those, and no copy above 2 KiB | 107 (93 to 182) | 27% | 176 |

The larger window gained nothing on loopback. Two held steps raised the peak of `light_kernel` from 456 to 544 MiB, where the bound for the mean share is 500 MiB,
and its steps took 294 ms against 287. The memory-bound tests passed all the same, because their steps are under 12 MiB. Both changes were removed.

## The second round

Milliseconds per step on an idle machine with 32 cores, 3 nodes of 10 workers over TCP. These are single runs, before the engine's redesign and the last two changes below, and the first two columns are from other runs on the same kind
of machine. They also include that day's faster mesh copies.

| | d32fc89 | after steps 1, 3 and 4 | after steps 5, 6, 8 and 11 | with every 100th step committed | goal |
|---|---|---|---|---|---|
| `heat` | 78 | 58 | 42, 47, 50 | 22 | 28 |
| `euler` | 177 | 173 | 133 | 96 | 68 |
| `light_kernel` | 273 | 261 | 209 | 234, in a noisy series | 171 |
| `strong_scaled` | 77 | 47 | 45, with faulty link threads | 40 | 38 |

**Nearly all of the gain is from the link threads.** `euler` and `light_kernel` no longer wait for storage: 0% of their time, against 16% for `euler` without link threads. They are bound by their CPU time now, of which
link and disk threads take about 22%. `heat` still waits 6 to 8% of its time for storage and has no work for 17%, although no thread is saturated. More held bytes, more threads and smaller groups each changed it by less than the
noise. The cause was not found. A suspect is the latency of a step's last group, through four threads that each wait for a core.

**A small node stalled a large one.** With 28, 2 and 2 workers, `heat32` took 136 ms a step, but the median gap between commits was 44 ms. A timeline of the profile showed pauses of 0.4 to 0.5 s. The small nodes held
their records for a group commit of 4 steps, and could not finish those steps, because the large node was congested and waited for the first of them. The pause also lengthened the measured step time, and so the next pause. Now no
node groups steps if the last commit gives the member with the most workers a group's worth. On a loaded machine that took `heat32` from 178 and 206 ms to 56, 58 and 60, together with the engine's redesign and the next change.
Clusters of nodes with under 4 workers keep their grouping, and can still pause in this way if their states are very unequal.

**Step 2 after all.** A node may hold as many compressed bytes as its oldest step has uncompressed, which is what incompressible data takes anyway. With a switch that held about as much, `heat` took 46.0 ms against 49.2 and 38 MiB more, and `euler`
135.2 against 134.7. With 28 workers, uniform Euler waited for storage 1% of its time instead of 12%. The rule itself was not timed on an idle machine.

**One node of 28 workers** was measured on a loaded machine only, beside two nodes of 2 workers that had an eighth of the patches. Uniform Euler with 128^3 cells took 85 and 89 ms a step, 90 ms over 100 steps, and 48 ms with rare commits.
Nobody waited for storage. Presumably the small nodes were the limit, whose 2 cores also received and wrote all copies. For `heat32` the large node committed 2.0 GB/s of state, against the goal of 3.

The cause of `heat`'s idle time was found later: [the window](commit-costs.md#why-heat-idled).

## How to measure a step

Alternate `benchmarks/many_core_suite.py --bin-dir OLD NEW` on an idle machine, which checks the digests. Add `--steps 100` for a developed flow, `light_kernel`
for incompressible fields, and `--workers 1`. Compare the peak memory too. Steps 5, 6, 8 and 10 need ThreadSanitizer, and all need the fault campaigns.

## Targets

The suite at release 0.2, on an idle machine with 32 cores: median (range) of 3 alternating runs in ms per step. The host disturbed the first run of d32fc89. [many-core-time.md](many-core-time.md) counts the limits.

| case | d32fc89 | measured | ratio | goal | limit; with 30 cores copying | cause of the gap | designs tried |
|---|---|---|---|---|---|---|---|
| `heat` | 108 (91 to 122) | 26.3 (24.8 to 26.6) | **4.1** | 2.8 | 6.5; 11 | Met. | Window, rounds, threads, group size, held bytes, priorities |
| `euler` | 176 (175 to 200) | 93 (88 to 101) | 1.9 | 2.6, or 68 ms | 41; 54 | It takes 65 ms without commits, 28% of it idle. Sending, writing, the codec and the hashes take 32% of the cores. | Tags, codec and its choice, `splice`, earlier reuse of files, urgent threads, priorities, slices, no balancing |
| `light_kernel` | 264 (251 to 319) | 182 (182 to 185) | 1.45 | 1.6, or 165 ms | 140; 167 | It takes 148 ms without commits, and its data does not compress. The goal is at the limit of a machine whose cores all copy. | Tags, `splice`, no codec, urgent threads, priorities |
| `strong_scaled` | 69.8 (68.9 to 82.4) | 39.0 (38.9 to 39.3) | 1.8 | 2.0, or 35 ms | 29; 32 | 10% idle, from the imbalance between the nodes, and 9% in link and disk threads. | Early records, unbound workers, urgent threads, priorities |
| `blob` | 200 (195 to 224) | 35.1 (34.3 to 38.5) | **5.7** | 3.5 | 12; 16 | Met. | See [solver-speed.md](solver-speed.md). |
| `edge` | 231 (230 to 255) | 108 (101 to 109) | 2.1 | 2.4, or 96 ms | 43; 49 | It took 96 ms without commits. 20% is idle, and halo copies and bookkeeping take 20%. | The same entry; urgent threads, priorities |
| geometric mean | | | **2.5** | 2.4 | | 2.39 against the best run of d32fc89 in each case. | |

The other targets were measured before the larger window and the urgent threads:

| target | d32fc89 | goal | measured | loaded machine | cause of the gap | designs tried |
|---|---|---|---|---|---|---|
| Euler on 28 workers, beside two nodes of 2 | 100 | 50 | 64 (60 to 64) | 90 over 100 steps | Workers idle for 42%, nearly none of it for storage. The 2 cores of each small node also receive and write 55 MB of copies a step, which by the costs per byte takes over a third of their time. That this delays their halos is inferred, not profiled. | Link threads, disk queues, packing |
| state that such a node commits over TCP (`heat`, 32^3) | 0.75 GB/s | 3 GB/s | **3.2 GB/s** (3.1 to 3.5), with its 7/8 of 134 MB | | Met for data that compresses to a third. Not measured for incompressible data. | |
| a disk as the limit | | 90% of `dd` | **135%**, in [one run](disk-queues.md#what-each-change-gains) | | | |

Not built: several open segments per writer, a separate class for shared-memory links, and archive compression on another thread (it now releases the node lock after each 128 KiB).
