# Suspected disk faults, and the campaign with lasting ones

A model tester of storage listed these suspicions. `fault_campaign --disk-faults` then broke a disk for good in every
scenario, lost a second machine or disk in most, also before the first commit, and added read errors.

| suspicion or find | verdict |
|---|---|
| A hung disk on the root blocks the audit. | Reproduced, also with a failed disk, once the commits fill a second file. `CommitReadFallback` fetches them from a member. Test: `BrokenRootDisk`. |
| Stops with a hung disk archive late or never. | Reproduced by the campaign: the hung node never answered the request for its part. Its reads now fail once the disk is stalled, and other copies are archived. Test: `DiskFault.HungDiskDoesNotBlockTheArchive`. A hung archive mount on the same node was not tried. |
| The hung node itself does not exit. | Not tried. The exit has a deadline, but the kernel keeps a process whose thread is in an uninterruptible call. |
| A step that was synced before its disk hung, and committed after the audit, kept 2 working copies. | Found by seed 1099. The audit now continues until it has covered such steps. Test: `DiskFault.StepThatCommitsAfterItsDiskHasStalledIsRepairedBeforeTheExit`. |
| Read errors during a census left the run paused after their end. | Found by seed 1014. The node lists the step again, and restarts if it finds more. Test: `DiskFault.PausedNodeRestartsWhenRecordsOfItsListingBecomeReadable`. |
| A short read error on a spill file restarted its node. | Found by seed 2600. The read is repeated for 15 s first. Test: `SpilledMessages.ShortReadErrorsRestartNoNode`. |
| A voter restarted while 2 of 5 had failed disks, and the run stayed paused although 3 disks worked. | Found by seed 807. The failed voters still answered, so the coordinator stayed in office without a majority that could sync. It now restarts after 30 s, and the log restarts from the 3 disks. Test: `BrokenVoterDiskTest`. |
| A discarded segment on a hung disk kept `min_copies` at 0. | Found by seed 960. It now leaves the index at once. Test: `DiskFault.DiscardedSegmentOnAHungDiskNeedsNoCopies`. Other superseded batches that only a broken disk holds would have the same effect until its node is stopped; no seed has shown that. |
| Seed 201 executed tasks for an hour without a commit, after one node died and with a slow node that lent many. | Not explained. It did not depend on the hung disk. The seed passes since later changes, and 5,000 seeds did not show it again. Nor did the seeds 101 to 1,100 on later code. |
| A freeze of all nodes for 17 s gives a false warning of a stalled disk. | Seen by a model tester of membership. The operation that the freeze interrupted looked overdue. A stall must now last for two polls. No test. |
| A disk that hangs 3 s before a stop gives no warning. | Seen by the same tester, not changed. The disk is not stalled yet, and a stop does not wait for repair. |
| A slow disk and 2 killed nodes of 5 stall the run for 60 to 80 s, and the reason blames the disk of a dead node. | Seen by the same tester. [Reproduced and fixed](../membership/slow-fifth-voter.md). |
| `DistinctRecordCounter` answers with partial results after 5 s. | Read, not reproduced. A partial result can only report a loss that does not exist, and the audit then scans again. |
| After a corrupt batch on a full replica, later steps have 2 copies while 3 are reported. | Read, not reproduced. No batch behind a known corrupt one is acknowledged, and the audit counts that copy as incomplete. |
| The last round of a search for a record has no timeout. | Read, not changed. It waits only if no working disk has the record, and `status` then names the stalled disk. |
| `prune` on a stopped run deletes or compacts a segment whose scan had a read error. | Read, and fixed without a test: it leaves that segment and reports it. |
