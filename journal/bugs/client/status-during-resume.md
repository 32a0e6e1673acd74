# `status` showed the stored `finished` while a resume loaded its application

**Found by** a model tester of the archive, as a lead. A script that starts a resume and polls for `finished` would go on at once.

**Cause.** If no node answers, `status` reads the directories. Their lock does not tell a start from an exit or a `prune`, for which
`finished` is right.

**Fix.** `endpoints.json` has `is_starting` from the lock until the nodes answer. Meanwhile `status` shows `paused`, "the nodes are
starting", in place of a stored end. The flag counts only under the lock, so a refused or killed resume leaves `finished`.
Before the new process has taken the lock, nothing can show it.

**Test.** `test_status_shows_a_resume_that_loads_its_workload` fails without the fix, for `run` and `node`.

**One unexplained failure.** The case `node` failed once on a loaded machine, and its output was not kept. It then passed 41 runs, and 240 more with 12 at a time on 4 cores.
A reading of the locks, the reserved port and the query to the directory's former address found no race.
