# A resume abandoned the log whose snapshot it was still sending

**Found by** a model developer, after a [commit of 262 MB](large-log-entries.md) on 1 Gbit/s links. It did not repeat on 3 nodes with unlimited links.
Reproduced in the simulator, where one copy of the state takes 2 s: the root restarted, and 2 of 5 nodes were then evicted.

**Cause.** The root gave a new generation 3 s to elect a coordinator, counted from before the transfer of its snapshot. It then promised another
generation, and had to restart when the other voters elected a coordinator for the first.

**Fix.** For a snapshot of over 256 KiB, the 3 s begin again whenever the send queue to a voter reaches a new minimum. A stalled link extends nothing.

**Seven nodes.** The same simulation started the log once, but then evicted 4 nodes for "failing links". No link had failed. The coordinator had the new state at once, and the others only after up to 36 s of
transfers. Until then they do not know their watchers, and send no heartbeats. They were reported as silent and answered each probe, which counts as a failing link. Now a watcher asks a new member for heartbeats for up to 2 minutes, if the state
exceeds a frame. A wrong guess was that promises and snapshots block the control lane: in a lower lane, 7 nodes failed as before, and 5 failed too.

**Tests.** `LargeEntryTest.RootAwaitsTheTransferOfItsSnapshot` fails without the fix. So did `ResumeOfSevenNodesEvictsNone` without the second.
