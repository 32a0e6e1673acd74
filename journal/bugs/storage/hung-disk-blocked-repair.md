# One hung disk stopped the repair of other nodes' data

**Found by** a model tester of storage. With one disk hung and another node killed, `min_copies` stayed 1.

**Cause.** A repair window to or from the hung disk never ended, and blocked all orders of its source. Every round
chose the same source and target.

**Fix.** `Disk::is_stalled` is true once pending operations have made no progress for 15 s. Such a disk is no counted
copy, no target and the last choice as a source. It refuses the repair batches that it holds, and sends no second
reply for them, so the copier needs no timeout or request id.

**Test.** `DiskFault.HungDiskDoesNotBlockRepair`, for each disk, the root's included.
