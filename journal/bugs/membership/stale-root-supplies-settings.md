# A node that had missed a stop started the next job with its own options

**Found by** a model tester of membership, in the fix of cluster-11. Both `--join` nodes were suspended during `stop`.
One of them then started the resume with the old `--keep-last`, which the new job had reset, and retention deleted
steps.

**Cause.** The root's options become those of a new invocation. Before that fix, a root that had been a member always
continued its own invocation.

**Fix.** Such a root starts no new invocation while a newly started node has joined. It lowers its rank until that node
is the root.

**Test.** `StaleIncarnation.NodesThatMissedAStopDoNotSupplyTheSettingsOfAResume`.

**A gap of the fix.** A model tester of storage found that the root waited forever if the new nodes could not read the
archive at their start: that ranked them below it, whatever its handovers. Such a root now takes the lowest source rank,
so a new node decides, and names the archive. Test:
`LifecycleTest.SeedsThatMissedAStopHandOverToNodesWithAnUnreadableArchive`.
