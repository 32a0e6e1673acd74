# Two runs with different origins shared one archive

**Found by** a model tester of the operator's tools. Both exited with 0, and the archive mixed their steps.

**Cause.** `run.identity` had no origin, and an existing manifest was accepted by its part sizes.

**Fix.** `run.identity` records the origin. An older file takes that of the newest intact manifest. Every mount probe
compares it, and a manifest is accepted only with the run's key and digest.

**Test.** `test_archive_without_steps_refuses_run_of_another_origin` and `ArchiveOwnerTest`.
