# `prune` with a full disk started an endless copy loop

- **Found by:** a model tester of the [fix that compacts instead of copying](prune-repair-restores-compacted-segments.md).
- **Symptom:** With one of 5 disks full, the nodes wrote 100 MiB/s without end. `min_copies` stayed 1, and no `drain` ended.
- **Cause:** The full node has no room for a compacted segment, so it keeps the former one. Repair copied that to a second node, which
  compacted it instead of making the third copy.
- **Fix:** A node does that at most 3 times per segment and rule. Then it copies the segment, and its passes back off to 5 minutes.
- **Open:** The full node never frees that segment, as at 48feb99. Each later pass lowers `min_copies` until repair ends, although every
  kept step has 3 compacted copies. The node could delete its segment once it knew of those. That was not tried: the audit counts each
  segment on another node, and a deletion on a stale count would lose a copy.
- **Tests:** `FullDiskPrunerTest.RepairRestoresThreeCopies` fails without the fix. `FreesSpaceOnTheFullDisk` is an expected failure.
