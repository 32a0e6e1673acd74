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
| `DistinctRecordCounter` answers with partial results after 5 s. | Read, not reproduced. A partial result can only report a loss that does not exist, and the audit then scans again. |
| After a corrupt batch on a full replica, later steps have 2 copies while 3 are reported. | Read, not reproduced. No batch behind a known corrupt one is acknowledged, and the audit counts that copy as incomplete. |
| The last round of a search for a record has no timeout. | Read, not changed. It waits only if no working disk has the record, and `status` then names the stalled disk. |
| `prune` on a stopped run deletes or compacts a segment whose scan had a read error. | Read, and fixed without a test: it leaves that segment and reports it. |
