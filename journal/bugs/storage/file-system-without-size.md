# A file system that reports no size counted as full

**Found by** a model tester of storage. On `ramfs` the run paused at step 0, and named one of the 3 disks.

**Cause.** `statvfs` reports 0 blocks, which was taken for 0 free bytes. A writer ignored the other replicas' errors
once it had abandoned the segment.

**Fix.** The free space counts as unlimited until the file system has reported a size. Errors for abandoned segments
count too.

**Test.** `test_file_system_without_a_size_is_not_full` and `DiskFault.PauseNamesEveryFullDisk`.
