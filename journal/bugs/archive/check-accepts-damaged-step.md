# `archive --check` accepts a damaged archived step

**Found by** a model tester.

**Symptom.** The parts of an archived step are deleted, or its manifest is truncated, and the nodes still have the step. `archive --check` exits with 0, and `archive` writes nothing, although
`verify --archive` calls the step lost. For the missing parts, `status` on the same directories warns that the archive lacks it. After that exit code the job script deletes directories in RAM, which
hold the only intact copies.

**Cause.** `list_pending_steps` compares only the names of the manifests. `list_unarchived_steps`, which `status` uses, also reads the manifests and the sizes of the parts.

**Fix.** It uses `list_unarchived_steps`, for the steps that the nodes hold. Each host checks the sizes of 64 parts per step, as `status` does: all parts on all hosts would be quadratic.

**Test.** `test_damaged_archived_step_is_named_and_written_again`.
