# The report forgot the steps before a recomputation

**Found by** the promise audit. After a recomputation, a run of 108 steps reported 16, although 3 node processes had never died.

**Cause.** The totals live in each incarnation, and a new one gets them from its tree neighbors. A rewind restarts all nodes at once.

**Fix.** An incarnation leaves its totals to the next one in its process (`TelemetryHandover`). They apply only if their last step is the base step
of the first view. Otherwise a node that had missed commits could replace complete totals, because the earliest start wins. A neighbor's totals
with the same start are preferred, since they know when this node was absent. The outage counts as one gap between commits. No message has changed.

By reading, `startup_s` of a restarted incarnation included all the time since its process began. That setup time is now taken once.

**Unchanged.** A node that executes its program again has no handover, and neither has a simulated one. One node with a handover is enough.

**Test.** `test_report_covers_the_steps_before_a_recomputation` found 12 of 24 steps before the fix.
