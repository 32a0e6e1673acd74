# Two ordinary failures end the loans of a patch

**Found by** a model tester, who saw the warning "no longer lent" in simulations with plain kills.

**How it shows.** One patch has 60 tasks of 20 ms, on 6 nodes of one worker. Thieves are killed and started again, one at a time, with commits in between.
After two kills that hit a loan, the owner warns that two nodes have failed while they held its tasks, and lends none again. The rate fell from 2.8
to 1.0 steps per second in 2 of 2 runs, with all 6 nodes back. In two longer runs no task was lent in 36 s. After a single kill the rate recovers.
The digests stay right.

**Cause.** `LoanTable::lost_steps_` is meant for [a task that is fatal only on thieves](../../suspect-calls.md). Nothing erases its entries, so any two
losses count, however many loans have returned between them. The busiest patches are lent most, and so are hit first. Only a move of the patch or a
restart of its owner ends this.

**Open.** A loss could lapse once later loans of the patch have returned, or the loans could resume after a growing delay.

**Test.** `test_patch_is_lent_again_after_unrelated_losses_of_thieves`, expected to fail.
