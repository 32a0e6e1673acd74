# `reference --export-step` refuses a step that `keep_step` commits

**Found by** a model tester of the clients. With `--commit-interval 100`, `reference` printed step 6 and wrote it with
`--export-kept`. With `--export-step 6` it said that 6 "is not a committed step".

**Cause.** `check_outputs` decides before the computation, from the interval and the final step alone.

**Fix.** None yet: the bug is open.

**Test.** `test_reference_exports_a_kept_step_by_its_number`, which is expected to fail.
