# Write retries during a pause filled the healthy disks

**Found by** a model tester of storage. One disk rejected large writes for 40 s. The other two filled up, and the run
stayed paused.

**Cause.** The small probe passed every second. Each time the writer stored its records in a new segment, and the
abandoned ones stayed until their step was dropped.

**Fix.** No probe can predict every failure, so the retry itself now costs no space: the replicas delete an abandoned
segment whose first records were never synced. Retries back off to 8 s, and the pause reason stays until records are
synced.

**Test.** `DiskFault.RetriesDuringAPauseUseNoFurtherSpace`.
