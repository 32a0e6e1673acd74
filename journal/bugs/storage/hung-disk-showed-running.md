# With one of 3 disks hung, `status` showed `running`

**Found by** a model tester of storage. Nothing committed, and there was no reason.

**Cause.** A silent replica counted as unwritable only if it had a replacement, and never if all 3 replicas were
silent.

**Fix.** A stalled disk tells the writers that wait for it. A writer replaces it if 3 other disks are writable, at
doubling intervals so that very slow disks still commit. Otherwise it keeps its segment and sets the pause reason.

**Test.** `DiskFault.OneOfThreeHungDisksPausesTheRunUntilItWorks` and `ThreeHungReplicasOfOneSegmentAreReplaced`.
`DisksWhoseWritesOutlastTheStallTimeoutStillCommit` guards against endless rewriting.
