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

**Result.** The tester's case finishes in 55 s with 5.2 GB sent, and no eviction or pause.

## Entries of bounded size

That did not suffice. The event loop copied an entry about 15 times, which outlasted the election timeout from about
100 MB on a loaded machine. With a commit of 262 MB on 3 nodes, `run` had 18 elections and no commit in 2 minutes.

**Fix.**

- The root logs results ahead of their commit with `AppendReductions`, 4 MiB at a time, and the state keeps them as
  pending. A checkpoint has no results, and a commit only its last ones. Applying the commit joins them, so the commit
  files, manifests and clients see the same record as before. The bytes between two commits are now linear.
- `ReductionValues` shares its bytes. States, snapshots and file records are chains of these, so the only pass over a
  whole commit on the event loop is its checksum.
- The state keeps one large commit instead of 5, and a node without a vote does not save its state for a checkpoint.

**Safety.** Raft, the quorums and the order of commits are unchanged. The new invariant is that the pending results are a
prefix, by key, of the persistent results after the committed step.

- The root sends a part only when all earlier commits and parts are acknowledged, and builds it from the acknowledged
  state. A repeated part adds only keys beyond the last, and a part of an ended epoch is void.
- Within an invocation only their commit removes pending results. So what the root has seen pending is still there when
  its commit of the same epoch is applied, and no commit lacks a result.
- A checkpoint is proposed after all its results are acknowledged. So any log with the checkpoint has them, which a new
  root relies on. A new invocation that drops the checkpoint drops them too, and the checkpoint of an older log is ignored.
- A recomputed step has the same results, so it does not matter which epoch logged them.

**Costs.** `control.log` has version 3. A checkpoint takes one more round of the log, and a large commit one for each 4 MiB.

**Result.** The run above finishes in 62 s with no election after the first, and 477 MiB per node. Its resume for a second
commit took 82 s and 1.6 GiB. On 5 nodes with 1 Gbit/s links, it finishes in 35 s.

**Unchanged.** The state has the last commit, and a restart of the log sends the state in the control lane. On those links a
resume took 43 s, with two elections and a [restart of one node](resume-with-a-large-snapshot.md). Larger commits were not tried.

**Tests.** `LargeEntryTest`, `LargeReductionTest`, `LargeCommitTest`, `ReductionValuesTest` and
`HistorySizeTest.CheckpointEntriesHaveABoundedSize`.
