# Several disk queues, and prompt deletion

**Problem.** One thread verified and wrote the 3 copies that a disk serves, and the log's syncs waited in the same queue. In a profile of `euler` from the many-core
suite, that thread had 266 ms of CPU time per step of 404 ms. Of its samples, 63% were in `post_alloc_hook`, which clears new pages of the tmpfs. That profile is from a shared
virtual machine that returns free memory to its host, so new pages are dearer there than elsewhere.

New pages were needed because a dropped segment was seldom there to be reused. The root logged the retention once a second, so a run of 24 steps of 170 ms held about 10 steps
with `--keep-last 2`. With data directories in RAM, that is also memory.

## Options

| option | verdict |
|---|---|
| A second `Disk` object for segments, [as first designed](commit-pipeline.md). | Every caller, decorator and test disk would have to know two. The file's extension says the same. |
| A thread by the hash of the file name. | With 3 open files on 4 threads, two collide in 62% of the cases. The spare files would need a shared lock. |
| **A thread per writer, assigned in turn.** | Chosen. A writer's new segment reuses its own dropped one, on the same thread and of about the same size. |
| Several open segments per writer. | Not built. One thread verifies and writes 1.7 GB/s to tmpfs, which limits only a writer of incompressible data with about 28 workers. |

## The order that was hidden in the one queue

The design assumed that nothing relies on an order between the log and the segments. One thing does. A node deletes a segment when a majority has logged the retention, and its own
copy of that entry may still be queued. With one queue, the entry reached its disk first. With two, a power loss could leave a directory whose log says that a step is saved and
whose segment is gone, and `recover` may have only that directory. So creating or deleting a segment waits for a barrier in the log's queue. Appends do not.
`SimulatedDisk` uses the same `DiskQueueSelector` and the same rule, and loses an independent part of each queue's batch.

Free space and write time are shared (`DiskStatistics`). The time in which several threads write counts once, or a saturated disk would seem 3 times as slow as it is.

## What each change gains

An idle machine with 32 cores, one build with switches, one run each, at a fixed price of 4 ns per stored byte unless stated. Milliseconds per step.

| | all changes | one queue | retention once a second |
|---|---|---|---|
| `heat`, tmpfs | 49.2 | 51.3 | 47.3 |
| `euler`, tmpfs | 134.7 | 135.4 | 140.3 |
| `light_kernel` without its costs or compression, 3 nodes on one disk, 12 steps | 290 | 376 | |

The last row stores 851 MB a step: 2.9 GB/s against 2.3. Three parallel `dd oflag=direct` of the same total size wrote 2.15 and 1.85 GB/s before the two runs. The nodes exceed `dd` presumably with up to 9 writes in
flight instead of 3, and with reused files.

**So the first diagnosis was wrong for the idle machine.** Its memory stays mapped, a new page is cheap, and on tmpfs both changes are within the noise of about 5%. The limit there was
[the event loop](link-threads.md). The queues pay on a real disk. Prompt retention stays for the memory that it saves on diskless hosts, which was not measured. Clusters of more than 5 nodes still wait a second before
they delete.
