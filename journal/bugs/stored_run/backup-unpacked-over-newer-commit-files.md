# `status` called a mixture of a backup and newer files finished

**Found by** a model tester of the operator's tools: a backup of step 300, unpacked over all directories of step 9000, gave "finished,
committed 9000, final 300". Reproduced.

**Cause.** The backup replaces `control.log` and the first commit file, and leaves the later ones. The offline status took the step from
the commit files, and the outcome from the log.

**Fix.** If the newest log is a voter's and ends before its commit files, `status` reports a pause and names that cause.
The pause of the resume is correct, and stays: no log is intact, and step 9000 was acknowledged. After `recover` the run continued from
step 9000 with the reference's digest, and warned of the overwritten commits.

**Test.** `test_status_of_a_backup_that_was_unpacked_over_newer_commit_files` fails without the fix.
