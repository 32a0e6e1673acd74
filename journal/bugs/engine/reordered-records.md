# Nodes of 4 or more workers aborted if a step left a chunk unchanged

**Found by** a model tester, with the stock program and no fault.

**Symptom.** `check failed: unlocated_chunks.empty()` within seconds, if no reduction separates the steps. A constant field was enough. Three nodes then stayed paused.

**Cause.** A worker puts a patch's record of step s into its ledger and starts step s + 1. Another worker can finish that step and report its ledger first. That record omits its unchanged
chunks, and `RecordWriter` assumed that it had seen them. Only nodes of 4 or more workers append a group before its step ends, so only they looked for the chunks in time to miss them.

**Fix.** A group with such a chunk waits. The flush of the earlier step appends it, and that flush must happen before the later step could commit anyway. The check stays for the step
after the last durable one, for which no earlier record can be under way. The healthy path is unchanged.

Ordering the ledgers was the other option: before it writes a record of step s + 1, the engine would collect the records of earlier steps from all workers, in a loop until none is left.
That takes every worker's lock whenever steps overlap, which is the case that the ledgers exist for, and the slices of a large spawn would need it too.

**What else depends on the order.** Each part of a ledger was read for it:

| part | why any order is right |
|---|---|
| halos | They are keyed by step, and a step counts as finished only after `collect_finished_steps` has taken all ledgers. |
| partial sums | They are exact, and their tokens show when they are complete. |
| a mark of `keep_step` | It is in the ledger of the marked step's record, and is applied first. Work of later steps that arrived earlier is divided by `add_marked_step`. For that reason the check does not use the previous *stored* step, which may not be known yet. |
| spawns, moves | A state that leaves carries all its chunks. A local child's record may precede its parent's earlier one, which is the case above. |
| failures, samples | The earliest failure wins, and the surveyed step changes only once its survey is complete. |

**Why no test saw it.** The simulator runs a worker's bookkeeping atomically, and the real many-worker tests all had a reduction in each step.

**Tests.** `RecordWithUnchangedChunksMayPrecedeThePreviousRecordOfItsPatch`, and `tests/test_many_workers.py`, which runs random programs of both APIs on real nodes over TCP.
