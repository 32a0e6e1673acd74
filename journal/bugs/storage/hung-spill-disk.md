# A hung disk with spilled messages stalled a recovery

**Found by** a model tester of storage. After another node died, nothing committed although 3 disks worked.

**Cause.** The read of a spill file queued behind the hung sync, without a timeout.

**Fix.** A node whose disk is stalled during such a read restarts, as after a read error, and its work is run again.

**Test.** `SpilledMessages.HungDiskDoesNotStallTheRecoveryFromAnotherFailure`.
