# `min_copies` stayed 0 after a hung disk and a lost machine

- **Found by:** the fault campaign, in 1 of 500 seeds: `fault_campaign --disk-faults --replay 7100031` at 4149ef8.
- **Symptom:** Of 7 nodes, one disk hung for good and one machine was lost. Every audit round then counted 2 incomplete segments and
  `min_copies` 0. No acknowledged record lacked a copy. It was not repeated on real processes.
- **Cause:** Only the hung disk had appended some batches, so their writers had stored those records again in new segments. The audit
  took every batch of a saved step as needed, and could neither count nor copy these.
- **Fix:** A segment's count covers the batches that a working disk has. The others lower `min_copies` to 0 unless the loss detector
  finds every record of every saved step on working disks. Repair still tries to copy them. Cost: a second sum per step in the audit's replies.
- **Tests:** `DiskFault.SupersededBatchesOnAHungDiskNeedNoCopies` failed without the fix, and the seed passes.
  `RecordsThatOnlyHungDisksHoldHaveNoCopy` checks that a real shortage still gives 0.
