# A `prune` was discarded if its host joined the resume late

**Found by** a model tester of storage. `status` then named the archive's pruned steps as lost. It was a regression of
the fix of deletion-4.

**Cause.** Only the nodes that took part in the restart of the log contributed their marks. Every other node deleted its
own.

**Fix.** The log records the generation and the step from which the invocation has resumed. A late node applies the same
conditions to its marks with these values, and submits the rule as a client would. The log does not adopt the archive's
own `pruned-*` files, since a pruned copy at the archive's path would then prune the run. So `status` warns until a
pruned directory has joined.

**Test.** `test_prune_rule_of_a_node_that_joins_the_resume_late_is_adopted`.
