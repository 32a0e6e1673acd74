# Layout changes and drains ignored the memory budget

**Found by** a model reader of docs/internals/load-balancing.md and docs/internals/storage.md, which listed these as limits.

**Cause.** A layout was chosen by its times alone. A drained tile went to the least busy node. One node beyond its budget raised the budget of all
to its size. `barrier` had no budget.

**Fix.** Unless every node could hold all patches, a repeated survey sums the sizes under the new layout, which is dropped if a node would exceed its budget.
Drained tiles go to nodes that have memory, and new ranges that exceed a budget are discarded. No budget is raised. The memory of a stalled
recovery is bounded by the [backlog](early-messages.md).

**Cost.** One more survey round per layout change. If all nodes exceed their budgets, only loans balance the load.

**Failures and resumes** gave patches to the holders of their records, because the root had no sizes. A resume of 3 nodes' data on 8 nodes showed the same.
The census now carries each record's size and each member's spare budget, and `apply_memory_budgets` moves a patch that does not fit to a member where it does.
That costs 8 bytes per entry and 16 per member in the census, and one transfer per such patch.

**Limits.** A patch that fits nowhere is still placed, since the run could not continue otherwise. A member's spare budget omits the patches that are still on their way to it.

**The first placement** dealt equal counts, because a size is unknown until the initializer has returned. For the same reason, one member got all patches
of a node that was lost before the first commit. The root now proposes its table first. Each owner creates its patches, keeps those that fit, and reports
the sizes of the others, which the root places, the largest first. Only those are initialized twice. A new epoch starts from the newest proposal, so survivors
keep their patches. The cost is one more wave in a census before the first commit, and that step 1 starts only after the last initializer.

**Tests.** `test_first_placement_respects_the_memory_budget`, `FirstPlacementTest.SurvivorsKeepTheirInitialPatches`,
`test_failure_respects_the_memory_budget`, `test_resume_on_more_nodes_respects_the_memory_budget`,
`PolicyTest.MovesNothingToNodesWithoutMemoryToSpare`, which now starts compact, and `TileMovesTest.DrainedTilesGoToTheNodesThatHaveMemory`.
`test_nodes_get_no_patches_beyond_the_memory_budget` again requires no migration at 1 MiB.
