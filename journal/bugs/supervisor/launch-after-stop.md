# `nudge-launch` right after `stop` reported "already running"

**Found by** a model tester of the operator's tools, as a lead. Reproduced with a consumer, for which the nodes delay their exit.

**Cause.** `stop` returns when the stop is logged. The nodes hold their directories' locks until they exit.

**Fix.** A first connection to each host waits, for a minute in all, for a node whose run has ended or that no longer answers.
No node starts before that, since it could join the ended invocation. The cost is one more ssh connection per host.

**Test.** `test_launch_waits_for_the_nodes_of_a_stopped_run` fails without the fix.
