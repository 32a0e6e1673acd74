# A callback that caused SIGKILL ended nodes unnamed

**Found by** the model that fixed [the same for tasks](sigkill-in-task.md). A `finish_stage` that raised SIGKILL ended all nodes,
and no message named it.

**Cause.** `TaskWitness` skipped all calls but tasks, in case they held the node lock. And it announces only after two losses, so it names nothing,
not even a task, if the call ends all nodes at once.

**Fix.** The witness announces every call whose thread does not hold the lock. The nodes of `run` also record their current calls in memory that they
share with it (`CallTable`), so `run` names them at the first death.

**Rejected.** A mapped file in the data directory: a hung or full disk would block or crash the workers. A child process of each node that reads the
table: it would double the processes that operators and job scripts see.

**Cost.** Under `run`, each call writes one cache line. That was not measured. After two losses, each callback waits for a round trip.

**Limits.** Under `node`, a call that ends all nodes at once leaves no process that could name it.

**Tests.** `test_callback_that_causes_sigkill_is_named` and `test_other_nodes_name_a_callback_that_causes_sigkill`.
