# On 3 nodes, no message named a task that kills its node

**Found by** a model tester, under `node --restart`. The owner died 4 times, and the run paused.

**Cause.** Other nodes count losses by epochs, and 2 nodes begin none.

**Fix.** The watchdog has a `CallTable`, as `run` has, and names the calls at the first death. A call then costs one more write of a cache line under `--restart`; that was not timed.

**Unchanged.** The task is not delayed on 3 nodes, and the node ends after its restarts. The tester also saw one pause reason that blamed the killed node's disk.

**Test.** `test_watchdog_names_a_task_that_causes_sigkill`.
