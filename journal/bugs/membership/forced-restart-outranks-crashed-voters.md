# A forced restart without a commit outranked the voters' intact logs

**Found by** a model developer, in an attempt to repeat [another bug](../storage/forced-restart-deletes-later-segments.md).

**Symptom.** All 8 nodes were killed at step 40. `recover` was run by mistake on the 3 that were no voters, which knew step 24. They paused for missing records, and were stopped.
`verify` on all 8 directories then exited with 0, and said that the last committed step was 24. A voter that was started beside such a fork joined it, and replaced its log.

**Cause.** Both the choice of the latest log and `HistoryGuard` took the end of a disk's commit files for its last acknowledged step. Those files lag by up to a second after a
crash. That is harmless for a restart with a quorum, which has all acknowledged commits anyway.

**Fix.** Among the logs from before a forced restart, all commits of the newest one count. A late node joins such a history only once that has reached the last step which the window
of computation proves to be acknowledged.

| option for the late node | verdict |
|---|---|
| Wait for its last logged step | A node whose unacknowledged commit was rightly dropped could be needed as the third, and the run would never start. |
| **Chosen:** wait for the proven step | Up to 3 commits and 6 steps can be missing when it joins. Their segments stay, and the cluster computes them next. |

**Also fixed.** `recover` marked each directory that it was given, and promised the step of the newest. A stale one then started the log with 2 new nodes if `--nodes` omitted the
newest. Now only directories with that step are marked. A survivor that neither `recover` nor `--nodes` includes cannot be known: the other nodes hold exactly what they would hold if it
were lost.

**Tests.** `test_logs_that_a_forced_restart_has_missed_remain_the_newest`, `test_late_survivor_of_a_crash_keeps_its_log` and `test_recover_marks_no_stale_directory` failed without
the fixes.
