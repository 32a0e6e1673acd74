# Audits missed short and parallel tasks, and kept their memory

**Found by** a model tester.

| symptom | cause | fix | test |
|---|---|---|---|
| A kernel whose every execution differs ran 960,000 times, and the run exited with 0. | Only the tasks of the ready queue added to the audit budget. Once all patches ran inline, no audit was due again. | The time of inline tasks counts. Such runs now pay the documented 0.2%. | `SampleIncludesTheTasksOfPatchesThatRunInline` |
| With 16 workers, `--audit-fraction 1` audited 60 of 480 tasks. | The copy needed a patch of which nothing ran. | A task that starts beside others is copied by [`encode_task_snapshot`](saved-task-race.md). | `FractionIncludesTasksThatStartWhileOthersOfTheirPatchRun` |
| A node with 2 MiB of fields took 450 MiB. | An audit guarded a whole block once for each declared range, and each worker kept the buffer. | Once for each block, and the buffer is freed. | `AuditGuardsEachBlockOnceAndKeepsNoCopy` |

Auditing all ready tasks at the first start of a stage was considered for the second fault. It misses the tasks that become ready while others run.

The first snapshot had two faults of its own: it [copied whole blocks](audit-copies-whole-blocks.md), and [omitted those with empty ranges](audit-of-an-empty-range.md).
