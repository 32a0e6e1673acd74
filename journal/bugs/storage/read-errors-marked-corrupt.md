# A short EMFILE marked intact batches as corrupt

**Found by** a model tester of the transport. After idle connections had taken all descriptors, `status` called saved
steps lost.

**Cause.** Any read error marked the batch as corrupt, and a marked batch was never read again. At start-up, a region
with a read error was left out of the index for good.

**Fix.** `classify_disk_error` separates the causes. A resource shortage is retried and marks nothing. After a device
error the batch is uncounted until `SegmentRescanner` has read it again, which also indexes what start-up could not
read. A batch whose sync failed is never restored that way. A paused node restarts if records of the step to recover
become readable, so that a census counts them.

**Test.** `DiskFault.ReadErrorsOnAllDisksLoseNoStep`, `UnreadableBatchesCountAgainOnceTheyAreReadable`,
`SegmentsThatAreUnreadableAtTheStartAreIndexedLater` and `ListingWaitsForTheEndOfADescriptorShortage`.
