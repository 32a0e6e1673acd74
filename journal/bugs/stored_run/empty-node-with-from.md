# An empty node with `--from` and without `--steps` could not join a continued run

**Found by** a model tester of the operator's tools: "the run would start from step 12 and end at step 12", while the cluster ran.

**Cause.** A node without a run checks `--from` as for a founding. Only an unreadable source made it look for an existing run.

**Fix.** Every failure of that check does. A mistaken founding under `node` is therefore refused 10 s later.

**Test.** `test_empty_node_with_from_inherits_the_step_count` fails without the fix.
