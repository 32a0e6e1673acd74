# A node that rejoined after the end wrote a report of zeros

**Found by** a model tester of clients' records. With a shared `--report` path, that replaced the correct report.

**Cause.** Nodes exchange no totals after the end, and the late node wrote its empty ones.

**Fix.** The log records the step at which the invocation began. A node that has counted no step of an invocation with
commits writes neither a report nor a timeline. A first attempt tested only for a missing view, but the late node may
get one.

**Test.** `test_node_that_rejoins_after_the_end_keeps_the_report`.
