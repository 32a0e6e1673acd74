# A `--from-step` that was not saved left some nodes paused

**Found by** a model tester of recent fixes, once: 5 nodes exited with 1, and 2 stayed paused and advised `--new-run`.
Reproduced with a step that `--commit-interval` had skipped, and with one that retention had dropped.

**Cause.** Each node checks its own source directory. One that ends earlier [can't judge the step](own-source-lacks-commit.md), and waits for the
founding. The nodes that could judge it had exited without telling anyone.

**Fix.** Such a node prints the cause as a warning, and sends it in its join request as `origin_error`. The founding is then refused on
all nodes, and their directories stay usable for another step. The join request has one more field.
A node with a corrupt commit or an unreadable source still exits alone, as that concerns only its host.

**Test.** `test_all_nodes_refuse_a_step_that_only_some_know_to_be_unsaved` fails without the fix.
