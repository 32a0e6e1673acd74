# One read error hid an intact copy

**Found by** a model tester of storage. After one failed read during an `export`, the node called the step incomplete.

**Cause.** The catalog was cached without the batch whose read had failed.

**Fix.** A failed read is repeated twice, and a catalog with a read error is not cached.

**Test.** `DiskFault.ListingAfterAReadErrorIsNotCached`.
