# `drain ADDRESS` drained every node with the same name

**Found by** a model tester of membership. Two nodes exited as drained, and the command reported one.

**Cause.** The command carried the name.

**Fix.** It carries the disk id. A name that several nodes have is refused.

**Test.** `test_drain_tells_nodes_with_one_name_apart`.
