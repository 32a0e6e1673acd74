# The second loss of a node that had returned failed a correct run

**Found by** a model auditor, in 1 of 400 `--turnover` seeds with tasks of several seconds.

**Cause.** Three nodes were lost from outside while they ran one long task. Two returned, which clears them. One of those then left again. The rule asked only whether its name was absent
now, so it counted a second time, and the run failed with the task's name.

**Fix.** Each node remembers the open losses whose node it has seen again. Nodes ignore incidents from before their first epoch, so they have seen the views that matter, and the log needs no new
entry. A node that has restarted meanwhile may still miss a return.

**Unchanged.** Two nodes that are lost in one task, after two earlier losses, and that stay away for the delay, still fail the run. That cannot be told from a fatal task.

**Test.** `FatalTask.LossOfANodeThatHasReturnedIsNotBlamedOnItsFormerTask`.
