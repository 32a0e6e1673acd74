# Committing every step without stopping the computation

**Status.** A design. The table of [steps](#steps) says which are built. A gain is an estimate unless it is marked as measured.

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
| LZ4 | 0.53 | 0.47 | 0.53 |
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
| 1. Records leave early. | `storage/{record_writer,flush_scheduler}` | 5 to 10% on `heat` and `euler` |
| 2. Held and in-flight bytes grow with the workers. | `storage/{record_writer,replicated_segment}` | 15 to 30% |
| 3. A vectorized transform, with the same frames. | `storage/chunk_codec`, new `storage/chunk_transform` | 25 to 40% of `compress_chunk` |
| 4. No copy of records under the node lock. | `storage/{replicated_segment,segment_format}` | 0.14 ns of the lock per stored byte |
| 5. The log has its own disk thread. | `platform/{disk,linux_disk,disk_thread}`, `consensus`, the simulated disk | 1 to 3 rounds of 16 MiB less commit latency: 5 to 50 ms |
| 6. Several segment writers. Needs step 5. | `platform/{linux_disk,disk_thread,directory,spare_files}` | tmpfs: 2 to 4 times the stored bytes per second |
| 7. `DataLink`, without new threads. | `transport/{tcp_connection,tcp_network,frame_writer,frame_reader,host}`, new `transport/{data_link,tcp_data_link,shared_memory_link}` | none; about 100 lines fewer |
| 8. Link threads for the bulk lane. Needs step 7. | `transport/{tcp_network,peer_stream,handshake,link_estimator}`, new `transport/link_thread` | 0.55 to about 1.2 GB/s per node; halos no longer wait for copies |
| 9. Several open segments per writer. Needs steps 6 and 8. | `storage/{record_writer,replica_selector,storage.h}`, `engine/finished_step` | 3 GB/s at 28 workers |
| 10. Halos and archive parts are compressed without the lock. | `routing/{router,batch_compressor}`, `archive/archive_parts`, `platform/executor.h` | 2 ns of the lock per compressed halo byte; no stall of 3 to 5 ms per archived batch |
| 11. Bit packing instead of LZ4. Changes the format. | `storage/{chunk_codec,record_compressor,segment_format}` | `compress_chunk` at 0.35 ns |
| 12. Diskless hosts. Independent. | `invocation/options`, `platform/spill_files`, `archive/archiver`, `storage/redundancy_warnings`, `scripts/campaign.sbatch` | none; a supported setup |

**Steps 1 and 2.** On one-core machines early copies [delay the node that everybody waits for](replication-timing.md), so one worker keeps today's limits.
The loop's work takes a share of 1 / workers from the computation, so the group size falls with the workers, to 2 MiB. A step of over one group is never
held back for a group commit. The held bytes may reach two steps, limited to 12 MiB per worker beyond the oldest. A record shares its patch's blocks, so that adds
at most one copy of the fields. The window grows to a few messages, and stays under a share of the step.

**Step 3.** `transform_run` follows each line through the whole chunk. With a stride of 2 KiB, its loads fall into 2 sets of the L1 cache, which is why
Euler's 64 KiB chunks cost twice as much per byte as heat's 32 KiB. Process whole layers in memory order instead: along y and z that is a vector operation
on neighboring words. Along x the differences are two shifted loads, and only the sums are serial, at one cycle per word. The three axes commute, so
their order is free. Keep a scalar definition in the test, and compare the bytes for all layouts.

**Step 4.** `send_batches` copies a batch of small chunks into one buffer, because each piece costs an `iovec` and a GMAC call per link. Let the worker
do it: `compress_record` appends frames to a per-worker slab of 256 KiB, and `SegmentEncoder::add_chunk` merges a piece with its predecessor if they are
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

**Step 11.** LZ4 spends 0.2 of Euler's 0.53 ns on planes that it cannot shrink, and an ideal code of the bit lengths is
[as small](compression.md#choosing-the-order-and-the-codec-per-plane) as its output. So pack each 32 differences at the width of the largest, in the pass that
computes them. This needs segment version 3, a sample of version 2 in `tests/stored_runs`, and a tenth candidate in `RecordCompressor`.

**Step 12.** If `FileSystemInfo::is_in_memory`:

- The default memory budget is divided by `1 + 3 * (keep_last + 2)`, and the survey counts the directory's bytes against it. Refuse a run without `--keep-last`.
- `SpillFiles` writes nothing and reports congestion instead, since a spill frees no memory. Checkpoints then bound the retained messages.
- `--archive-interval SECONDS` makes the root log the newest committed step as kept once that time has passed since the last kept one. It is a log entry,
  so every node and the offline archiver apply one rule.
- `status` prints the newest archived step, and the steps and time since then, as what a loss of all power would cost.
- The job script puts the data directories under `/dev/shm`, and requires an archive. A test kills two hosts and deletes their directories, ends the job,
  deletes all directories, resumes from the archive in a new job, and compares every digest.

## How to measure a step

Alternate `benchmarks/many_core_suite.py --bin-dir OLD NEW` on an idle machine, which checks the digests. Add `--steps 100` for a developed flow, `light_kernel`
for incompressible fields, and `--workers 1`. Compare the peak memory too. Steps 5, 6, 8 and 10 need ThreadSanitizer, and all need the fault campaigns.
