# A disk that failed while a stop was archived gave exit code 1

**Cause.** The node checked once that it could read its run, and then took every error for one of the archive. One unreadable segment was enough.

**Fix.** `StoppedDisks` records each failed read, and the result says whether the last attempt had one. At a stop, that is a warning and exit code 75. The separate check is gone. The node still retries
until its deadline, because it may hold the only copy. After the final step the error stays, since no resume follows. So it does under `run`, whose resume needs the same directory.

**Test.** `test_stop_does_not_fail_for_a_disk_that_fails_while_it_is_archived`.
