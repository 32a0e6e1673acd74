# A resume abandoned the log whose snapshot it was still sending

**Found by** a model developer, after a [commit of 262 MB](large-log-entries.md) on 1 Gbit/s links. It did not repeat on 3 nodes with unlimited links.
Reproduced in the simulator, where one copy of the state takes 2 s: the root restarted, and 2 of 5 nodes were then evicted.

**Cause.** The root gave a new generation 3 s to elect a coordinator, counted from before the transfer of its snapshot. It then promised another
generation, and had to restart when the other voters elected a coordinator for the first.

**Fix.** For a snapshot of over 256 KiB, the 3 s begin again whenever the send queue to a voter reaches a new minimum. A stalled link extends nothing.

**Still open.** With 7 nodes, the same simulation starts the log once, but later evicts 2 nodes for failing links. They rejoin, and the run finishes.
The cause of those failures was not established. Promises and snapshots still take the control lane.

**Tests.** `LargeEntryTest.RootAwaitsTheTransferOfItsSnapshot` fails without the fix. `ResumeOfSevenNodesEvictsNone` is expected to fail.
