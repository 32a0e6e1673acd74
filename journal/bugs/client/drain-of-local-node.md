# `drain` of the local node exited with 1 after it had succeeded

**Found by** a model tester of clients' records. `drain --data-dir DIR` of the node in DIR ended with "no node is
running".

**Cause.** The client forgot all members once its directories were unlocked. A `watch` lost the run in the same way when
its local node died.

**Fix.** It keeps the members while the run can continue without those directories.

**Test.** `test_drain_through_the_directory_of_the_drained_node`, and the `watch` of
`test_directory_of_a_dead_node_is_not_taken_for_the_run`.
