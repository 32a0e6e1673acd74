# A resume on an empty mount point computes the run again from step 0

**Found by** a model tester, on real processes. It is a remaining case of [an archive outage](unreadable-archive-was-empty.md).

**Symptom.** The nodes lacked the records of the last commit, and the archive was not mounted at the resume. The run
paused for a few seconds at most, and then computed its whole history again.

**Cause.** The search takes a missing manifest for a loss if `run.identity` is readable. A resume writes that file to an
empty directory, together with `unconfirmed.txt`, which the search does not consult.

**Fix.** The search also waits while `unconfirmed.txt` exists, and names that file. It tries the steps that the archive's
audit has reported as lost, because that audit has seen the same empty directory. The cost is one more listing for each.

**Test.** `test_resume_on_an_empty_mount_point_does_not_compute_from_step_0`.
