# The same command did not repair a corrupt copy of a finished run

**Found by** a model tester of storage. `run` exited with 0, and `verify` kept failing.

**Cause.** The nodes exited before the first scrubbing pass.

**Fix.** An invocation with nothing to compute reads all segments without a rate limit, and the audit counts unread
bytes as unfinished repair. Such an invocation now takes as long as reading the disks.

**Test.** `DiskFault.InvocationWithNothingToComputeRepairsCorruptCopies`.
