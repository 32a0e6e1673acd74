# A directory from a pruned backup pruned the whole run

**Found by** a model tester of the operator's tools. After one of 5 directories was restored from a pruned copy, the 4
intact nodes deleted those steps.

**Cause.** Each node logged any `pruned-*` file that it found. The file was empty, and bound to no run or directory.

**Fix.** The file holds the run id, the generation and the path. Nodes send their marks with the join request. The node
that restarts the log adopts a rule if all joiners with a log have it, or if it is current in one of them. Offline
readers use the same function, `select_binding_rules`.

**Test.** `test_pruned_backup_does_not_prune_the_run`. `test_rule_of_one_stopped_directory_reaches_all_nodes` replaces
the `PrunerTest` of that name, whose mock control plane never restarts a log.
