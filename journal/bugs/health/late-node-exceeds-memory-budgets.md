# A late node's tiles were moved beyond the other nodes' memory budgets

**Found by** a model tester, in a review of the [late nodes](../../late-node-handover.md), and again in a review of the first fix.

**Symptom.** One real node is suspended for half of the time, and becomes late. Each case showed in 2 of 2 runs, and not without the stalls.

| cluster | `--memory-budget-mib` | result |
|---|---|---|
| 6 nodes with 24 patches of 1 MiB each | 27 | The 5 others held 28 to 29 MiB. At 3b5c6a5 none exceeded its budget. |
| After the first fix: 9 nodes with one patch of 10 MiB each | 19 | One held 20 MiB. |

**Cause.** `select_owners` dropped a late node whatever the memory. A tile of a member that is no owner must move, so `select_destination` gave it to
the node with the most free memory. The first fix compared only the total size with 85% of the other nodes' total budget.

**Fix.** A survey also has each node's largest patch, as `NodeLoad::max_patch_bytes`. Late and degraded nodes stay owners unless their patches fit
into the free memory of the others, even if each is as large as their largest.

**Cost.** 4 bytes per node in a survey. A cluster with little free memory keeps waiting for its late nodes.

**Tests.** `test_late_node_keeps_a_patch_that_fits_no_other_budget` simulates the second cluster, and failed with 19 MiB before the second fix.
`OwnerSelectionTest` has `KeepsLateAndDegradedOwnersIfTheOthersLackMemory` and `KeepsALateOwnerWhosePatchFitsNoOtherMember`.
