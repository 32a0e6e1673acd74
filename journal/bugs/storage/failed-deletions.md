# Failed deletions were not repeated

**Found by** a model tester of recovery tools. After a few seconds of EIO, dropped segments stayed on the disk.

**Cause.** The index entry was removed first, and the error was only logged. Spare files had the same fault.

**Fix.** The deletion is repeated every 5 s, unless repair has created the segment again. A spare file stays listed
until it is unlinked.

**Test.** `DiskFault.FailedDeletionsAreRepeated`.
