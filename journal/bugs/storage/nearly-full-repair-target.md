# A nearly full disk stalled repair

**Found by** a model tester of storage. With 10.06 MiB free on one disk, the final repair gave up although other disks
had space.

**Cause.** A disk counted as writable with space for 2 MiB, but a full batch is larger. Every round chose it again.

**Fix.** A disk is a repair target only if it has space for the largest batch that it was ever asked to store.

**Test.** `DiskFault.RepairAvoidsADiskThatHasNoSpaceForAFullBatch`.
