# A patch with very many children got nodes evicted

**Found by** a model tester of the core, once, with 100,000 children that merge back. Reproduced with 200,000. There are two causes.

**The merge, fixed.** `settle_tokens` compared each merged token with all earlier ones. That took over 5 s for 100,000, and exceeded the task
timeout for 200,000, which restarted the node and blamed `finish_stage`. It now uses a set.
`MergeOfManyPatchesEndsWithinTheTaskTimeout` fails without the fix.

**The spawn, open.** `Engine::finish_step` admits all children and writes their records in one callback under the node lock. On a loaded machine,
100,000 children evicted no node, 200,000 evicted one, and 400,000 evicted each node that took the patch. No fix was attempted: it must admit
the children in slices, and the census must count the pending ones. `test_patch_with_very_many_children_evicts_no_node` is expected to fail.
