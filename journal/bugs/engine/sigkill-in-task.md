# A task that caused SIGKILL ended one node after another

**Found by** a model tester of documented limits. Up to 6 of 8 nodes died, and nothing named the task.

**Cause.** Only the dying process reported its task.

**Fix.** After losses in two epochs, `TaskWitness` announces each task to two members and waits for a reply. They log the running tasks of a
lost member as incidents. One task on two lost nodes fails the run, [unless one returns](kills-fail-correct-run.md).

**Rejected.** Announcing from the first loss: it would slow every ordinary recovery, and two kills during one long task, which a run must survive, would fail it.

**Limits.** Three deaths can take all copies of a patch, because its holders run it again. The run then pauses with a warning that names the task, and the
disks are intact. See also [the other callbacks](sigkill-in-callback.md).

**Test.** `test_task_that_causes_sigkill_is_named_and_ends_at_most_four_nodes`.

Since then, [only suspect calls](../../suspect-calls.md) are announced.
