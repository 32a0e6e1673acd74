# The final repair ended before a replaced disk had the commits

**Found by** a model tester of storage. The nodes exited with 0, and the new directory had 36 of 98 commit files.

**Cause.** The exit waited for the repair progress variable, which covered segments only.

**Fix.** The variable also counts the commit files to check and the steps to copy. It changes as they advance, so the
exit's progress timeout does not end a long copy.

**Test.** `test_final_repair_copies_the_history_to_a_replaced_directory`.
