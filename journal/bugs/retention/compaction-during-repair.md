# Compaction during a repair left corrupt copies

**Found by** a model tester of the operator's tools. After `prune` with different bounds per directory and a resume,
`verify` kept failing.

**Cause.** A node compacted and deleted a segment that repair was still sending. The later batches created the file
again, without the earlier ones to whose chunks they refer.

**Fix.** For 30 s after a compaction, the node refuses repair batches of that segment unless they begin at its start.
`verify` ignores existing remainders, as it does [torn batches](../storage/torn-batch-failed-verify.md).

**Test.** `DiskFault.RepairDoesNotRecreateTheRestOfACompactedSegment`.
