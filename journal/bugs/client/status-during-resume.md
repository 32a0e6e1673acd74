# `status` showed the stored `finished` while a resume loaded its application

**Found by** a model tester of the archive, as a lead. A script that starts a resume and polls for `finished` would go on at once.

**Cause.** If no node answers, `status` reads the directories. Their lock does not tell a start from an exit or a `prune`, for which
`finished` is right.

**Fix.** `endpoints.json` has `is_starting` from the lock until the nodes answer. Meanwhile `status` shows `paused`, "the nodes are
starting", in place of a stored end. The flag counts only under the lock, so a refused or killed resume leaves `finished`.
Before the new process has taken the lock, nothing can show it.

**Test.** `test_status_shows_a_resume_that_loads_its_workload` fails without the fix, for `run` and `node`.
