# Retained messages stayed in memory on a failed, hung or half-full disk

**Found by** the audit of the promises, as a documented exception to the memory bound. With under 1 MiB of fields and spill files that
cannot be written, a node took 430 MiB in 1,000 solver rounds, and 770 to 890 MiB with a recovery.

**Cause.** A part whose write failed stayed in memory, and a hung disk held back the tasks for only 2 s.

**Fix.** A failed write is repeated each second, and the backpressure lasts for the 15 s after which a disk counts as stalled. The node then discards its
oldest parts in place of spilling the newest, until a write ends. If a recovery needs a discarded part, the node restarts, as it does for a corrupt file.
The newest parts stay, because they may be undelivered when a node joins.

**Cost.** A disk fault stops a spilling node for up to 15 s, and a disk that takes 2 to 15 s per write now limits its speed.
Until the next commit or checkpoint, the loss of a recipient also loses the work of the node that discarded.

**Open: no space within one step.** Discarding after `ENOSPC` too was tried, on 5 nodes without space. The peak was 73 MiB, but one killed node then restarted a survivor
whose disk had no fault. Disks of equal size fill together, so a crash could roll all nodes back, and the change was dropped. Backpressure would deadlock, since
only a commit or checkpoint frees a file. [Extra checkpoints](../../retention-in-memory.md) now bound the messages of many steps, but cannot help within a step.

**Open: inputs.** The early messages and `kStep` results of one step still stay in memory on a failed disk, unless they are compressible. The run needs them without a further fault, so they cannot be discarded.

**Tests.** `test_memory_stays_bounded_if_spill_files_cannot_be_written`. `test_checkpoints_bound_the_memory_without_space_for_spill_files`. `test_memory_stays_bounded_without_space_for_spill_files`, which has one step, is expected to fail.
