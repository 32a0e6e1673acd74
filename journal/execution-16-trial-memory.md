# The trial ignored the memory budget

**Found by** a model tester of documented limits. Nodes without a patch held two of 128 MiB under a budget of 16 MiB.

**Cause.** Every node initialized a random patch and its neighbors, whatever their size.

**Fix.** There is no trial with fewer than two patches per node. An initializer of the trial that requests over half of the
budget is ended by an exception from `resize_block`, before the allocation.

**Rejected.** A fixed limit of 16 MiB. It would throw through the initializers of correct programs under default options,
and C or Fortran code may then keep a lock.

**Tests.** `TrialTest.IsOmittedIfANodeWouldHoldMoreThanItsShare`, and `test_payload_counts_for_the_heap_of_its_node_alone`, which
checks `tiles` again, with a budget.
