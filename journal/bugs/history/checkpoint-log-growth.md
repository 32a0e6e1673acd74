# Checkpoints made `control.log` grow with the square of `--commit-interval`

**Found by** a model tester of storage, and one of membership. With an interval of 50,000, a node with 128 bytes of
fields used 979 MiB.

**Cause.** Each checkpoint's variable holds all reductions since the last commit, and the log was compacted only after
2,048 entries.

**Fix.** The log is also compacted once its entries exceed twice the snapshot by 8 MiB. A follower tries again when it
learns that an entry is committed, which is often after the state has applied it. Memory is now linear in the size of
the next commit. The bytes sent between two commits stayed quadratic until the reductions
[left the variable](../membership/large-log-entries.md#entries-of-bounded-size).

**Test.** `HistorySizeTest.ControlLogGrowsLinearlyWithTheCheckpoints`.
