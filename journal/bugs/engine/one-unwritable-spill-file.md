# One unwritable spill file kept a disk marked as failed

**Found by** a model tester, as a lead. Reproduced in the simulator.

**Cause.** A failed write was repeated with the same file. After 15 s without another write, the disk counted as failed, and no other file was tried again.
The node then discarded its retained messages for the rest of its incarnation.

**Fix.** Each retry takes another file, and the failed one is reused last. The retries rotate through the unused files, so a failed disk does not get ever more of them.

**Test.** `SpilledMessages.OneUnwritableFileDoesNotFailTheDisk` fails without the fix.
