# A job that was behind the archive restored a removed consumer at its end

**Found by** a model tester of the fix for concurrent jobs. A model developer had read the same lead and wrongly judged it harmless, on the assumption that the
later job was still running and would correct the file.

**Cause.** Only the root checked whether the archive was ahead. After the end of a run, the node that serves a consumer writes its position too.

**Fix.** That node makes the same check.

**Test.** `test_job_that_is_behind_does_not_restore_a_removed_consumer` with a watch.
