# Kills from outside failed a correct run and blamed a task

**Found by** a model reader of `TaskWitness`, as a lead. It reproduced at the first attempt: on 3 nodes, the node that ran one long task was killed
and restarted 4 times. The run exited with 1 and named the task.

**Cause.** Two losses during one task counted as proof of a [faulty task](sigkill-in-task.md). But the survivors see the same for a kill,
a pause and a partition.

**First fix.** Losses never failed a run. As for a hang, the runtime warns and waits longer each time: the task is delayed by 15 s, times 4 per further loss, up to
an hour. That time does not count against `--task-timeout`.

`IncidentLog::find_repetition` also took a loss for a timeout on another node, which is evidence of a long task. A node that hung repeatedly then
restarted instead of exiting. It now ignores losses.

**Rejected.** A higher count, or equal times from the task's start to the loss: a periodic fault meets any such rule.

**Second fix.** A model tester showed that this reopened the former bug: a task that causes SIGKILL ended a node after each delay, and the run never ended.
Now two losses in one task fail the run if neither node has returned, since the cluster is then being used up. Otherwise the task is delayed.

**Third fix.** That was decided at the eviction, so another tester failed a correct run with overlapping pauses of 10 s. It is now decided after the delay.

**Cost.** A correct run still fails, resumably, if 4 nodes are lost within about 8 steps, and the last two in one task, and both stay away for the delay.
If a supervisor restarts the nodes, a task that causes SIGKILL is retried without end, with a warning. A restarted process has seen no loss, and runs it without a delay.

**Tests.** `test_kills_during_one_correct_task_do_not_fail_the_run`, `LossesOfNodesThatReturnOnlyDelayATask`, `TwoLossesInOneTaskFailTheRunUnlessANodeReturns` and
`LossOfAnotherNodeIsNoEvidenceOfALongTask`. `test_task_that_causes_sigkill_is_named_and_ends_at_most_four_nodes` has its former form again.

**A fourth fix, undone.** A [probe in a child process](../../suspect-calls.md#probes) removed both costs above, but [caused wrong results](probe-moves-file-offsets.md).
`CorrectTaskIsNotBlamedForNodesThatStayAbsent` and two tests of `test_suspect_calls.py` are the expected failures.
