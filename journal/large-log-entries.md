# Large log entries livelocked the control log without any fault

**Found by** a model tester of the core. With a sum of 4,096 elements and `--commit-interval 2000`, 5 nodes on 1 Gbit/s
links had not finished after 150 s: 38 GB sent, 2 evictions, 61 pause reports.

**Cause.** A commit or checkpoint is one entry with the reductions of all its steps, here up to 76 MB. It took the
control lane, so heartbeats, Raft's replies, subscriptions and link probes waited behind it. Once a transfer outlasted a
tick, the request queue, libraft, the state stream and the relay each sent it again.

**Fix.** Only messages over 256 KiB are affected, and no stored format changes.

- `LargeMessageSender` sends requests, entries, snapshots and states of that size in the migration lane. A marker
  follows, and its reply tells the sender that nothing is in flight.
- Until then, Raft's appends to that server are heartbeats without entries. Afterwards they start behind the entries
  that were sent, unless the server has rejected an append since.
- A voter's sync timeout starts when the entries have arrived, as long as it answers heartbeats.
- A command is not repeated while it is in flight to the parent, and then after one tick per 2 MiB.
- A route update says if it may have overtaken entries. The child then neither asks for the state nor counts as behind.
  A parent has at most one requested state in flight to a child, and does not exit while entries are in flight.

The same mistake elsewhere, found with the tester's other cases:

- Commit reports, and the results that a new epoch spreads, have the reductions of all uncommitted steps. Each eviction
  thus caused the next. Large ones take the halo lane, and `TreeAggregator` drops a report that a newer one has overtaken.
- Each status change decoded the whole checkpoint, each join request replayed the log, and each status reply carried
  the checkpoint. After one election the nodes stayed too busy for the next. These three have no test of their own.
- The delay of a message that has left the control lane is not counted against its link.

**Costs.** A large entry yields to halos. A large command that the coordinator drops is repeated later: 16 s for 64 MiB.
A node that shows `running` may lag the coordinator by the entries in flight to it.

**Result.** The tester's case finishes in 55 s with 5.2 GB sent, and no eviction or pause. The bytes between two commits
are still [quadratic in the checkpoints](history-9-checkpoint-log-growth.md).

**Open.** The event loop copies an entry about 15 times. On a machine with a load average of 80, that outlasted the election
timeout from about 100 MB. With a commit of 131 MB the run finished after 130 s, with pauses. With 262 MB it had no
commit after 80 s. The changes above did not suffice for that: commits and checkpoints would have to be split into
entries of bounded size, and kept out of the state. A node whose link this traffic saturates can still lose its work as slow.
`LargeReductionTest.SaturatedLinkIsNotExcludedAsSlow` shows that, and is expected to fail.

**Tests.** `LargeEntryTest` and `LargeReductionTest`. `CheckpointEntriesHaveABoundedSize` is expected to fail.
