# Kills from outside failed a correct run and blamed a task

**Found by** a model reader of `TaskWitness`, as a lead. It reproduced at the first attempt: on 3 nodes, the node that ran one long task was killed
and restarted 4 times. The run exited with 1 and named the task.

**Cause.** Two losses during one task counted as proof of a [faulty task](execution-14-sigkill-in-task.md). But the survivors see the same for a kill,
a pause and a partition.

**Fix.** Losses never fail a run. As for a hang, the runtime warns and waits longer each time: the task is delayed by 15 s, times 4 per further loss, up to
an hour. That time does not count against `--task-timeout`.

`IncidentLog::find_repetition` also took a loss for a timeout on another node, which is evidence of a long task. A node that hung repeatedly then
restarted instead of exiting. It now ignores losses.

**Rejected.** A higher count, or equal times from the task's start to the loss: a periodic fault meets any such rule.

**Cost.** A run whose task causes SIGKILL no longer ends by itself. It shows the warning and loses a node after each delay, until it pauses or is stopped.
A restarted process has seen no loss, and runs the task without a delay.

**Tests.** `test_kills_during_one_correct_task_do_not_fail_the_run`, `LossesDelayATaskAndNeverFailTheRun` and `LossOfAnotherNodeIsNoEvidenceOfALongTask`.
`test_task_that_causes_sigkill_is_named_and_ends_at_most_four_nodes` now waits for the delay instead of the failure.
