# One lost kept step blocked all later releases

**Found by** a model tester.

**Symptom.** The nodes kept every later kept step, although the archive had them. I found that it also ended `--archive-interval` for good.

**Cause.** The release was one watermark, and an incomplete step counted as a backlog.

**Fix.** A release passes incomplete steps, which stay on the nodes as unreleased. They count as a backlog only if `--archive-interval` has kept them
in this epoch, so that a fault that makes every step incomplete cannot fill the disks.

**Tests.** `ArchiveRelease.LostStepHoldsBackNoLaterOne`, `ArchiveInterval.ContinuesAfterAKeptStepIsLost`.

**Cost.** None. A stop still fails with such a step, until it is pruned.
