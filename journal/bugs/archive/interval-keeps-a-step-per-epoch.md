# `--archive-interval` kept one more step per epoch

**Found by** a model tester.

**Symptom.** While the archive was full, the nodes held 9 steps instead of at most 4.

**Cause.** A new epoch clears the archiver's backlog, and the interval was checked before it was rebuilt.

**Fix.** Kept steps that are not selected yet count as a backlog.

**Tests.** `ArchiveInterval.KeepsNoFurtherStepPerEpochWhileTheArchiveFails`.

**Cost.** None.
