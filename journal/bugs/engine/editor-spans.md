# A span from `read_block` was stale in `finish_stage`

**Found by** a model tester of the core. With `in = read_block(0); out = write_block(0); out[0] += 1; out[1] += in[0]`,
`run` and `reference` gave different digests in 4 of 4 runs.

**Cause.** Blocks are copy-on-write. `write_block` replaced the buffer only while a record in storage still shared it. So
the earlier span aliased the write under `reference`, and under `run` showed the old bytes, or freed ones. A
`resize_block` to the same size and `set_descriptor` had the same dependence on timing. Tasks were safe, because
`prepare_writes` precedes them.

**Fix.** The editor's `read_block` unshares the block, and the descriptor is unshared before `finish_stage`. Spans then
always alias, as they did under `reference`. The runtime's own reads use `get_block_bytes`, which changes nothing.

**Rejected.** Keeping the replaced buffer alive removes the dangling span, but the values would still depend on timing.

**Cost.** At most one more copy of a block after each record that stores all of it.

**Test.** `PatchState.EditorSpansAliasLaterWritesWhileARecordSharesTheBytes` fails without the fix. The tester's script was
not kept, so it was not run again.
