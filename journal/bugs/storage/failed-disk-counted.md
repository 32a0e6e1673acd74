# A failed disk still counted as a copy

**Found by** a model tester of storage. Every read and write of one disk returned EIO, and the run exited with 0 and 2
copies of its steps.

**Cause.** Copies were written off one batch at a time, at the scrubbing rate. Each audit round in between found
nothing to repair.

**Fix.** After an error, `DiskMonitor` writes a probe file and reads it back. While that fails, the disk takes no
batches, and the audit counts none of its segments or commits. A device error on a disk that passes the probe has all
segments scrubbed at once, and the final repair waits for that. An audit request now holds the exit until its round.

**Test.** `DiskFault.CopiesOnAFailedDiskAreReplacedBeforeTheExit` and `DiskThatCannotBeReadTakesNoCopies`.
