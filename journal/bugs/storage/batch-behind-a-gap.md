# A full disk or one failed write left corrupt copies

**Found by** a model tester.

**Symptom.** The run exited with 0, and `verify` then failed with corrupt record copies that nothing could repair on the full disk.

**Cause.** A replica refused or failed a batch with a record's first chunks, and then stored the smaller next batch, which has the record.

**Fix.** A writer's batch that fails, or lies behind a missing one, is never acknowledged. The replica now also leaves it out of its index, and
overwrites its header with zeros, which needs no space. Refusing it in advance would not cover the batches that are queued when a write fails. Letting
the audit delete surplus damaged copies would have made a deletion depend on other nodes' reports.

**Tests.** `FalseDamage.DiskThatFillsKeepsNoRecordWithoutItsChunks`, `FalseDamage.FailedWriteLeavesNoRecordWithoutItsChunks`.

**Cost.** None on the healthy path. A crash between the write and the overwrite can still leave such a batch.
