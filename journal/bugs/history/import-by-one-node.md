# Only one node imported the commits of an archive

**Found by** model testers, as a lead: for a while after a resume from the archive, only one node has the earlier
commits, and reads failed for 6 s after it was killed.

**Cause.** One node imports the history, and the others copy it from there. If that failed, only the first voter read
the archive again. Reproduced in the simulator: the history stays incomplete if only another node can read the archive.

**Fix.** Any member whose peers lack the commits reads the archive, a few at a time. `min_copies` counts the imported
commits like all others. Reads of those commits still wait for the import.

**Test.** `LifecycleTest.AnyMemberThatCanReadTheArchiveCompletesTheHistory`.
