# While the archive hung, an evicted node never rejoined

**Found by** a model tester of the operator's tools. Two pauses of 8 s left 2 of 4 nodes outside the cluster, ignoring SIGTERM.

**Cause.** Each incarnation created the archive directory again, on the main thread and without a timeout. A node that executes itself
again, after a crash or a hung task, also repeated the start-up probe of the archive, which fails after 60 s.

**Fix.** Only the start-up probe creates the directory. A new process image skips that probe if its data directory holds the run.

**Failed.** That alone passed the new tests, but not the finder's case with a FUSE mount: the constructor of `DiskThread` also read the
free space. It now does so only for a private directory, and the tests block `statvfs` too.

**Tests.** `test_evicted_node_rejoins` and `test_crashed_node_rejoins` in `tests/test_hung_archive.py` fail without the fix.
Two `LinuxDisk` tests now create their directory themselves.
