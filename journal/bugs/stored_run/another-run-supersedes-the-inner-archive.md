# Another run's archive supersedes a damaged inner archive

**Found by** a model tester.

**Symptom.** A data directory with its archive inside was renamed, and a new run used the old path. The renamed archive then lost its newest manifest.
`verify --data-dir` exited with 0 and "all 1 saved steps are intact", with a note that the archive was not checked, and `export` refused the intact step 5.
Without the new run, and before inner archives of the stored name could be ignored, `verify` named the missing manifest, and the export worked.

**Cause.** `is_superseded` in `StoredCluster::select_archive` asks only whether the stored path has a `run.identity`, and not whose it is.

**Fix.** The stored archive supersedes another only if it has this run's key and campaign. The key alone was the first guess, but two runs of one input share it.

**Test.** `test_moved_directory_is_read_with_its_damaged_inner_archive`.
