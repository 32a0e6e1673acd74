# Layout changes and drains ignored the memory budget

**Found by** a model reader of docs/stealing.md and docs/storage.md, which listed these as limits.

**Cause.** A layout was chosen by its times alone. A drained tile went to the least busy node. One node beyond its budget raised the budget of all
to its size. `barrier` had no budget.

**Fix.** Unless every node could hold all patches, a repeated survey sums the sizes under the new layout, which is dropped if a node would exceed its budget.
Drained tiles go to nodes that have memory, and new ranges that exceed a budget are discarded. No budget is raised. The memory of a stalled
recovery is bounded by the [backlog](execution-8-early-messages.md).

**Cost.** One more survey round per layout change. If all nodes exceed their budgets, only loans balance the load.

**Limits.** A failure, and a drain whose tiles fit nowhere, still place them, since the run could not continue otherwise. The root has no sizes after a failure.

**Tests.** `PolicyTest.MovesNothingToNodesWithoutMemoryToSpare`, which now starts compact, and `TileMovesTest.DrainedTilesGoToTheNodesThatHaveMemory`.
`test_nodes_get_no_patches_beyond_the_memory_budget` again requires no migration at 1 MiB.
