# Restarts postponed `--archive-interval`

**Found by** a model tester.

**Symptom.** With a restart of all nodes every 8 s and an interval of 12 s, nothing was ever archived. One restart of the first node doubled the loss
at a power failure.

**Cause.** Each process counted the interval from its first view. An epoch that voided the entry of a timed step also cost a whole interval.

**Fix.** The time counts only from a moment at which the node knew the newest step to be kept. Otherwise a step is due at once.

**Tests.** `ArchiveInterval.BoundsTheUnarchivedStepsAcrossRestarts`.

**Cost.** Up to one more archived step per restart of the tree root.
