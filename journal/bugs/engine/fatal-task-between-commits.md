# A fatal task ended a fifth node

**Symptom.** `test_task_that_causes_sigkill_is_named_and_ends_at_most_four_nodes` failed once on a loaded machine, with 5 dead nodes. The task was in step 4, and steps 2 and 3
were committed between the third loss and the fourth.

**Cause.** After a loss, suspect calls wait until the witnesses have logged what the lost node was running. They waited only if nothing had been committed since the former loss,
because a fatal task blocks the commits. But it blocks only those from its own step on. So the fifth node started the task before the fourth loss was in its log.

**Fix.** They also wait while the log names a lost call of an uncommitted step.

**Reproduction.** Equally slow disks on all nodes reproduced nothing in 240 simulated seeds, probably because they delay the epochs as much as the commits. With one disk of 100 to
1,020 ms a sync, 146 of 1,000 seeds ended 5 nodes. The fix removed all 39 with syncs under 500 ms, and 17 others.

**A slow log.** The other 90 had syncs of 520 ms or more, and the wait ended by its timeout of 1 s. It needed one, because the recovery whose end it awaits may need the waiting workers.
Now the root logs a barrier variable if the recovery has taken 1 s, and the calls wait for either entry, without a timeout. A stalled log holds only suspect calls, and commits nothing
anyway. All of 120 seeds with syncs of 100 to 1,020 ms now end 4 nodes.

**Tests.** `EndsAtMostFourNodesAlthoughEarlierStepsAreCommittedMeanwhile`, whose three seeds failed without the fix, and `EndsAtMostFourNodesAlthoughTheLogIsSlow`.
