# `status` called the log of a removed voter damaged

**Found by** a model tester of batch jobs, who froze one of 7 nodes, let it continue, killed it, and read its directory.
Reproduced 4 times in under 45 attempts.

**Cause.** [An earlier fix](../stored_run/backup-unpacked-over-newer-commit-files.md) took a voter's log that ends before its commit files as proof of
damage. But a voter that was removed during a freeze may store later commits before it saves the log with its removal.

**Fix.** `status` names damage only if the directories include a majority of that log's voters, one of which would have a later log.
Otherwise it says that they may be stale. It still reports no outcome from the old log, and a restart still does not count that log.

**Test.** `test_status_of_one_voter_whose_log_is_behind_reports_no_damage` fails without the fix.
