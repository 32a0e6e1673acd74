# A stage with very many early messages gets its node evicted (open)

**Found by** a model tester of recent fixes, with 4 nodes on a loaded machine and no fault. No digest was wrong.

| early messages of one stage | without packed keys | with keys packed beyond 131,072 |
|---|---|---|
| 90,000 | no eviction | no eviction |
| 180,000 | no eviction in 4 runs | an eviction in 3 of 4 |
| 240,000 | 1 eviction in each of 3 | 2 in each of 3 |
| 600,000 | repeated evictions, no commit in 35 s | the same |

**Cause**, from the code, not profiled. `EngineCore::take_backlog_messages` handles all ports of a stage under the node lock, again for each
loaded part. With packed keys (`journal/bugs/engine/spilled-input-keys.md`), each lookup also decodes a block, and each erasure encodes one.

**Mitigation.** The count of unpacked keys rose from 131,072 to 262,144, which gives the case of 180,000 its former code path. The table was
not measured again. A fix of the cause was not attempted.

**Test.** `test_stage_with_very_many_early_messages_evicts_no_node` is expected to fail, non-strictly since it depends on timing.
Its timeout of 30 s also counts as that failure.
