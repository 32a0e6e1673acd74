# `--from DATA_DIR` without `--from-step` refused a last step that was only archived

**Found by** a model tester of the operator's tools, as a lead. Reproduced with a directory that had resumed from an archive
and committed nothing.

**Cause.** The source's own archive was opened only for a named step.

**Fix.** The step is chosen first.

**Test.** `test_the_last_step_of_a_data_directory_may_be_only_archived` fails without the fix.
