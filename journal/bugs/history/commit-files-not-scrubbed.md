# Old commit files were never scrubbed

**Found by** a model tester of storage. A bit flipped in a commit file, `status` later reported all copies as verified,
and the step was lost with the other 2 disks.

**Cause.** A node noticed damage only when it read the file, which without clients only the root does.

**Fix.** `HistoryScrubber` reads all commit files at start-up and then periodically. `copies_verified_within_s` includes
its last pass.

**Test.** `HistoryRedundancyTest.ScrubbingRestoresACommitFileOfARunningNode` and
`test_verify_reports_a_damaged_commit_file_and_the_final_repair_restores_it`.
