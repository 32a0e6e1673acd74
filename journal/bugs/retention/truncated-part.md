# `status` never named a truncated archive part

**Found by** a model tester of recovery tools. A released step was unreadable, without a warning.

**Cause.** The audit only opened the parts, so that it recalls none from tape. Offline `status` only looked for an empty
step directory.

**Fix.** Both compare the sizes of the parts with the manifest, still without reading them.

**Test.** `test_status_names_truncated_part_of_released_step`.
