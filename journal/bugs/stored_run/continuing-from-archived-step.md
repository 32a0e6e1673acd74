# `--from DATA_DIR` refused a step that `list-steps` shows in its archive

**Found by** a model tester of the clients, as a lead. Reproduced: the step was reported as dropped by retention.

**Cause.** `list-steps` also looks in the run's own archive, and `--from` did not.

**Fix.** `--from` opens that archive if the nodes do not hold the `--from-step`.

**Test.** `test_continuation_finds_step_in_archive_of_source_directory`.
