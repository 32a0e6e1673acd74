# `prune` with a full disk started an endless copy loop

- **Found by:** a model tester of the [fix that compacts instead of copying](prune-repair-restores-compacted-segments.md).
- **Symptom:** With one of 5 disks full, the nodes wrote 100 MiB/s without end. `min_copies` stayed 1, and no `drain` ended.
- **Cause:** The full node has no room for a compacted segment, so it keeps the former one. Repair copied that to a second node, which
  compacted it instead of making the third copy.
- **Fix:** A node does that at most 3 times per segment and rule. Then it copies the segment, and its passes back off to 5 minutes.
- **Test:** `FullDiskPrunerTest.RepairRestoresThreeCopies` fails without the fix.

## The full node never freed that segment

- **Symptom:** The segment stayed, as at 48feb99, and each later pass lowered `min_copies`, although every kept step had 3 copies.
- **Cause:** The audit counted the former segment and the compacted one separately.
- **Fix:** The full node reports the id that its compaction would produce, and its record count. Both segments have one writer, so one node
  audits both. If a working disk has all records under that id, the former segment counts as a copy of it. Its holder deletes it once 3
  other nodes have it, in all available domains. The order is void in another epoch, or if the segment has changed.
- **What remains:** The segment stays if it is the third copy, or the only one of its domain, since freeing it would break a promise. It also
  stays while no holder has room for the output.
- **Tests:** `FreesSpaceOnTheFullDisk`, `FullDiskKeepsAndCountsTheThirdCopy` and `KeepsTheOnlyCopyOfItsFailureDomain` failed without the fix.
