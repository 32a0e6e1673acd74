# Two ordinary failures end the loans of a patch

**Found by** a model tester, who saw the warning "no longer lent" in simulations with plain kills.

**How it shows.** One patch has 60 tasks of 20 ms, on 6 nodes of one worker. Thieves are killed and started again, one at a time, with commits in between.
After two kills that hit a loan, the owner warns that two nodes have failed while they held its tasks, and lends none again. The rate fell from 2.8
to 1.0 steps per second in 2 of 2 runs, with all 6 nodes back. In two longer runs no task was lent in 36 s. After a single kill the rate recovers.
The digests stay right.

**Cause.** `LoanTable::lost_steps_` was meant for [a task that is fatal only on thieves](../../suspect-calls.md). Nothing erases its entries, so any two
losses count, however many loans have returned between them. The busiest patches are lent most, and so are hit first. Only a move of the patch or a
restart of its owner ends this.

**Fix.** `LoanHistory` replaces that count. A loss closes once each of its tasks has returned from another thief, which a fatal task never does. With two open losses,
the tasks that have returned since the first are still lent, so a few tasks that were never lent again do not end all loans.

| rejected | reason |
|---|---|
| A growing delay | A fatal task ends one more node after each delay. |
| Any returned task closes the loss | The other tasks of its patch would clear a fatal one. |
| A count for each task | A patch whose tasks are all fatal would end two nodes for each loan that they fill. |

**Cost.** A task that is fatal on thieves only in some steps looks like unrelated failures, and can end more than two nodes. Each result has one more byte, for the node that ran a forwarded task.

**Test.** `test_patch_is_lent_again_after_unrelated_losses_of_thieves`, and the cases of `LoanHistory`.
