# A missing commit file was never restored

**Found by** a model tester of storage. After a resume the file stayed missing, and on the root `min_copies` stayed
unknown.

**Cause.** A read selected the preceding file, which was intact, so no damage was recorded.

**Fix.** A file is responsible for the commits up to the next file's base step, so a missing file shows as a range that
its predecessor lacks.

**Test.** `CommitHistoryTest.MissingFilesAreFoundAndRestored`, and the `missing` case of
`test_verify_reports_a_damaged_commit_file_and_the_final_repair_restores_it`.
