# The series of a failed `reference` lacks the steps after its last commit

**Found by** a model tester of the clients. With `--commit-interval 100` and a failure in step 13, `--series` wrote no
row. The manual promises the steps before the failure, which the interval 1 gives.

**Cause.** `SeriesTable` gets only commits. `ReferenceRun` discards the results that it has collected for the next one.

**Fix.** `ReferenceRun` passes on the results at the end of every step, and the series takes those. It costs nothing.

**Test.** `test_series_of_a_failed_reference_has_the_steps_after_the_last_commit`.
