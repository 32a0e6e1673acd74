# An evicted node aborted at the end of a run

**Found by** a model tester of documented limits. A node that was suspended, evicted and continued after the final
commit failed a check in `RecordWriter`.

**Cause.** An evicted node learns the outcome before it restarts, and with it the commits that others had stored. Its
writer dropped unwritten records of those steps, whose chunks its later records referred to.

**Fix.** `ControlObserver::on_eviction` precedes those commits. The node then keeps commits and checkpoints from its
engine and storage, and still reports them to clients.

**Test.** `StaleIncarnationTest.EvictedNodeSurvivesTheCommitsOfAFinishedRun`.
