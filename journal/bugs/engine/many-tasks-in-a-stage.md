# A stage with 100,000 tasks evicted its nodes in turn

**Found by** a model tester of limits, with the documented maximum of `interior_tasks`. Two steps did not finish in 45 s.

**Cause.** The cost model searched a patch's whole history for each new task, and `is_awaiting_reduction` scanned all awaits after each task.

**Fix.** The lookup builds a hash index once its searches have cost more than that, and an execution counts its missing reductions. The run now takes 4 s.

**Tests.** `CostModelTest.FindsManyTasksInAnyOrderWithoutQuadraticTime`, `test_patch_with_very_many_tasks_evicts_no_node`.

**Cost.** None for tasks that recur in the same order.
