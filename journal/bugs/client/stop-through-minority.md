# `stop` through a node that had not rejoined exited with 0 while the run continued

**Found by** a model tester of the clients.

**Cause.** Without a coordinator, `stop` succeeded if fewer than 3 members remained. A node without a view reported 0 members. The rule
also held for 1 stopped node of 3, although the other 2 can admit a new node, and it counted stopped nodes that were no members.

**Fix.** The client counts the stopped disks among the members, or among the stored voters if the node has no view. Fewer than 3 must
remain, and the stopped nodes or the given directories must be a majority. Otherwise `stop` exits with 75, which now includes nodes
that have never joined a run. The nodes that it reaches exit as before.

**Test.** `test_stop_through_a_minority_has_an_unknown_outcome`.
