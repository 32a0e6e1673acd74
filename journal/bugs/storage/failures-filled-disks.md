# Ordinary failures filled the disks, and the run paused for good

**Found by** a model tester of storage, in 4 forms.

| symptom | cause | fix | test in `DiskSpace` |
|---|---|---|---|
| Each resume that was killed before its first commit left a copy of the state. So did each restart of a node within one step. | Only retention deleted segments, and it never reaches a step that cannot commit. | A segment with only uncommitted steps is deleted when its writer has left, when the writer stores its records again in a new epoch, and when a restarted replica finds it. | `RestartsWithinOneStepLeaveOneCopyOfIt` |
| Repaired copies of dropped steps stayed during a pause. | They were protected for 30 s after their last batch, and no timer followed. | Each batch names the saved step for which it is copied, and the protection ends when that step is dropped. A timer handles the 30 s of an abandoned copy. | `RepairedCopyIsDeletedWithItsSteps` |
| After the loss of 2 of 5 nodes, repair filled half-empty disks, and the next step did not fit. | Repair copies whole segments, with their dropped steps, and reserved nothing. | A batch of a segment that later commits will drop must leave room for the next step. | `RepairLeavesRoomForTheNextCommit` |
| A crash between the reuse of a file and its first write left the file for good. | A file without a batch was not indexed. | It is deleted in the first epoch, if it is empty or starts with another segment's header. | `ReusedFileWithoutItsOwnBatchIsDeleted` |

**Why the first deletion is safe.** A commit counts only what the members of its epoch report, about replicas that are members. The view has the last
commit of all earlier epochs. A disk with acknowledged steps of another history joins only after the cluster has passed them.

**The reserve** is twice the largest step of each current segment that writers have placed on the disk, and once that of each copy from repair. A
segment's largest step has all its unchanged chunks, so this is a size after compression. The factor covers the lost nodes' share.

The first version also multiplied it by the members on the host, in case they share a file system. A model tester showed that 6 nodes with a disk each
then repaired nothing on disks that were 90% empty (`tests/test_repair_reserve.py`). A node does not know who shares its file system,
so nodes that do now reserve too little.

**Options for repair.** Deleting repaired copies when a writer needs their space would lower a copy count by choice. Copying only the saved records
would need a compaction on each holder, which needs space too, and a new segment id for every horizon.

**Cost.** On a disk with less than that reserve, the last steps stay at fewer than 3 copies until later commits replace them. `AppendBatches` has a new field.

**Left.** Uncommitted batches at the end of a segment that also has committed steps stay until those are dropped. That is one copy at most.
