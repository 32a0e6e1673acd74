# `node` exited with 0 although the archive had lost a kept step

**Found by** a model review of the fix for `run`.

**Cause.** Only `run` checked the archive after the final step. The nodes audit 16 steps every 5 s, so a short job did not even
see the loss, and their exit code ignored it.

**Fix.** After the final step the root audits every part of every kept step, and reads the final step back if an earlier job
has released it. The result is in the log before the nodes may exit, so all of them exit with 1. A check by each node was
rejected: a node with a bad mount would fail an intact run, and the load would grow with the square of the node count.

The first version took one failed read of the final manifest for a loss, as a model tester showed with an injected `ESTALE`.
A loss now counts only after 3 audits, a second apart and through different nodes.

**Cost.** One read of each manifest and one size check of each part, once per finished run. A stop does not wait for it.
A new epoch begins it again. If it outlasts a batch job, the final step is already archived, and the same command repeats the check.

**Tests.** `Archive.OneReadErrorAfterTheFinalStepIsNoLoss`,
`test_finished_nodes_check_every_kept_step` and `test_finished_run_fails_on_damaged_archived_step`.
