# Repair refuses disks that are nearly empty

**Found by** a model tester, in a review of the fix in [failures-filled-disks](../storage/failures-filled-disks.md).

**Symptom.** Six nodes of one host each have their own file system of 128 MiB, of which they use 13 MiB. The run has
`--keep-last`. After the loss of one node, `min_copies` stays at 2 until later commits drop those steps, and no warning
names the cause. With disks of 1 GiB, or before that fix, the third copies exist within 5 s.

**Cause.** `ReplicaStore::count_reserved_bytes` multiplies the space for the next step by the number of members on the
host, also if they do not share the file system. Here that is 2 * 12 MiB * 5.

**Fix.** None yet. Only the members on the same file system should count.

**Test.** `test_repair_uses_a_nearly_empty_disk_that_no_other_node_shares`.
