# The commit of a kept step includes tasks of later steps

**Found by** a model tester, with random task graphs on real nodes and under `simulate --faults`, whose exactly-once checker reported
38,191 tasks for a reference of 38,188. The digests were right, and no effect was applied twice: only the count is wrong.

**How it shows.** With `--commit-interval` above 1, a node is lost between the commit of a `keep_step` and the next commit. `tasks_applied`
then exceeds that of `reference`: 70 instead of 64 in the test, in 3 of 3 runs, and 64 without the loss. By the code, `task_cpu_s` and the halo
bytes are too high as well.

**Cause.** A node sums its applied work by the next commit step. When it learns of a mark, `StepWindow::add_marked_step` and
`CommitReporter::split_commit` move the whole sum to the marked step, because "only their total matters". That sum includes later steps if a patch
that another node has spawned runs ahead of the node's own patches. After a loss these steps run again, and are counted again.

**Fix.** A node keeps its applied work by step until it reports it, as it does the summaries. A mark moves only the work of the steps up to it. The report's bytes are unchanged.

**Test.** `test_tasks_after_a_kept_step_are_counted_once_after_a_loss`.
