# `reference --export-step` refuses a kept step

**Found by** a model tester, who compared the last step of a run that `end_run` had ended with the file of `reference`.

**How it shows.** With `--commit-interval 8`, `reference` prints the step 2 of a `keep_step`, and `--export-kept` writes it. But `--export-step 2` exits
with 1, and says that it "is not a committed step". The step of `end_run` is refused likewise. Without `--commit-interval` the file is written.

**Cause.** `check_outputs` decides before the run, by `is_commit_step`, which knows only the interval and the final step.

**Fix.** Whether a step is committed is now decided when it ends.

**Cost.** A step that is not committed is refused only when the computation reaches it.

**Test.** `test_export_step_accepts_a_kept_step_between_commits`, `test_export_step_refuses_a_step_that_is_not_committed` and
`test_reference_exports_a_kept_step_by_its_number`.
