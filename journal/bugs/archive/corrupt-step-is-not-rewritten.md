# The run's command does not repair a corrupt archived step, although `verify` says so

**Found by** a model tester of the operator's tools. A run had finished at step 6, and its kept step 4 was both on the
nodes and in the archive. After one byte of that step's archived part was changed, `verify` failed and said that the
run's command repairs it at once. The command exited with 0, and `verify` failed as before. The step is then lost when
the data directories are deleted. The same change in the last step was repaired.

**Cause.** `Archiver::store_step` reads the contents only of the last step, and the sizes of the others. Their contents
are read at their release, which a finished run never reaches. `describe_repair` gives its advice for every damaged step
that the nodes can read, wherever the damage is.

**Fix.** An invocation with nothing to compute reads back every kept step that the nodes still hold, as it reads all
segments. That costs one read of those steps from the archive.

**Test.** `test_finished_run_rewrites_a_corrupt_archived_step_from_the_nodes`.
