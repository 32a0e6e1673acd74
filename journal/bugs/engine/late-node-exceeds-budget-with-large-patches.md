# A late node's large patch is moved beyond another node's memory budget

**Found by** a model tester, in a review of [the rule that keeps late nodes as owners](../../late-node-handover.md). Open.

**Symptom.** 9 real nodes have one patch of 10 MiB each, and `--memory-budget-mib 19`. One is suspended for half of the time, and becomes late.
Another node then holds 20 MiB, and warns. That happened in 2 of 2 runs, and not without the stalls.

**Cause.** `select_owners` compares the total size with 85% of the other nodes' total budget, which ignores the size of a tile. A tile of a
member that is no owner must move, so `select_destination` gives it to the node with the most free memory. It could have stayed. No fix was tried.

**Test.** `test_late_node_keeps_a_patch_that_fits_no_other_budget` passes with a budget of 12 MiB, and is an expected failure with 19.
