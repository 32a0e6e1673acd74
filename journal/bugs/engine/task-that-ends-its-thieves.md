# A task that is fatal only on thieves ended more than two nodes

**Symptom.** `TaskThatEndsOnlyItsThievesIsNoLongerLent` had failed once. Of 300 seeds with 16 simulated nodes, 16 lost 3 to 6 nodes instead of at most 2. All runs finished.

| cause | seeds | change |
|---|---|---|
| The patch moved, and its new owner knew of no loss. | 13 | None. |
| The task was forwarded. The forwarding thief ran it or forwarded it again, and the owner never learned of the loss. Once backups no longer counted as fatal, one owner lost 7 nodes. | 2 | That thief returns the task as lost as soon as the link fails. The owner counts it, and runs its backup. |
| An audit ended the first node, which did not count. | 1 of those 2 | It counts. |
| The test's task also killed its owner in a backup. | The same 2 | The test spares owners, and its bound is 2 nodes per owner. |

The remaining seed lost a third node in one of these ways; it was not traced. Now all 300 seeds keep the bound of 2 per owner, and 13 lose 3 or 4 nodes under two owners.

**Why the count does not travel.** In the log it would outlast moves, but every rack failure would add patches that are never lent again, for the rest of a campaign. Sent with the patch's
state, it would be a field in every move, for a task whose result depends on where it runs. `TaskThatEndsOnlyItsThievesIsNoLongerLentAfterItsPatchMoves` is an expected failure.

**Every borrowed task fatal.** 14 to 16 of 16 nodes end before the first commit, in 4 seeds. Only a trial loan of each kernel, which all owners await, could bound that. It would delay the
balancing of every run. `KernelThatEndsEveryThiefEndsAtMostFourNodes` is an expected failure.
