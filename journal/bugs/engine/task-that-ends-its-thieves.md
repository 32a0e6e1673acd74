# A task that is fatal only on thieves ended more than two nodes

**Symptom.** `TaskThatEndsOnlyItsThievesIsNoLongerLent` had failed once. Of 300 seeds with 16 simulated nodes, 16 lost 3 to 6 nodes instead of at most 2. All runs finished.

| cause | seeds | change |
|---|---|---|
| The patch moved, and its new owner knew of no loss. | 13 | None. |
| The task was forwarded. The forwarding thief ran it or forwarded it again, and the owner never learned of the loss. Once backups no longer counted as fatal, one owner lost 7 nodes. | 2 | That thief returns the task as lost as soon as the link fails. The owner counts it, and runs its backup. |
| An audit ended the first node, which did not count. | 1 of those 2 | It counts. |
| The test's task also killed its owner in a backup. | The same 2 | The test spares owners, and its bound is 2 nodes per owner. |

The remaining seed lost a third node in one of these ways; it was not traced. Now all 300 seeds keep the bound of 2 per owner, and 13 lose 3 or 4 nodes under two owners.

**The count now travels** with the patch, as a `LoanHistory` that is empty without an [open loss](loans-end-after-unrelated-losses.md). In the log it would have cost an entry for each
patch of each failed thief, and a move can overtake the log. A former owner's result closes no loss, since that node may have what the task needs. A loss also counts if the backup has
finished first. The tests have the bound of 2 nodes again. Of 80 simulated seeds under the default policy, none lost more.

**What remains.** With `--policy shuffle`, which moves every patch in every step, 3 of 60 seeds lost 3 or 4 nodes, instead of 6 to 15. They were not traced. A thief that fails after
the patch has moved on, or after its forwarded task was cancelled, is not counted. `TaskThatEndsOnlyItsThievesEndsTwoNodesInEveryOrderOfMoves` is the expected failure.

**Every borrowed task fatal.** 14 to 16 of 16 nodes end before the first commit, in 4 seeds. Only a trial loan of each kernel, which all owners await, could bound that. It would delay the
balancing of every run, and needs one node of the cluster to be chosen for each kernel, since the first node may have no such task. It also would not bound a kernel that becomes fatal in a later
step, when all owners are lending already. A probe on each thief needs no coordination, but would fork every healthy node. Neither was built. `KernelThatEndsEveryThiefEndsAtMostFourNodes` is an expected failure.
