# `archive` skips a directory whose log lags

**Found by** a model tester, with random kills followed by `archive`.

**Symptom.** All 16 nodes of a run with `--keep-every 5` are killed, and no disk is lost. `archive` runs twice on each directory, as the job script does on each host while it waits. In 3 of 4 runs the
last acknowledged step never reached the archive. With 5 nodes, or with all directories in one call, it did.

**Cause.** A node that is no voter knows only an older commit: step 12 or 16 instead of 20. If the archive has a step that is at least as new, `execute_archive` finds nothing pending, and does not
call `archive_killed_node`. The records that this directory has of later steps are never contributed.

**Fix.** The command always calls `archive_killed_node`, which learns the last step from the other nodes' stop records. That alone failed 3 of about 16 runs: each such node marked its own stale
last step as the end of the run, so the archive listed steps 12, 14 and 16 as kept, and called 14 lost because no node could write it. Taking that error for a warning would only have hidden it. Now only a
voter marks an end step, and the others learn it from its stop record.

**Cost.** A node that is no voter, and runs first, contributes its records of every step after its last known commit. Those parts stay in the archive unread.

**Test.** `test_directories_of_a_large_cluster_are_archived_one_by_one`.
