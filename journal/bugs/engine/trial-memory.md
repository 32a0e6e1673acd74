# The trial ignored the memory budget

**Found by** a model tester of documented limits. Nodes without a patch held two of 128 MiB under a budget of 16 MiB.

**Cause.** Every node initialized a random patch and its neighbors, whatever their size.

**Fix.** There is no trial with fewer than two patches per node, or with a budget below 128 MiB. It ends once it has initialized a patch of
over half of the budget.

**Failed attempt.** The first fix ended such an initializer by an exception from `resize_block`, before the allocation. A model tester of that fix
found that a `noexcept` initializer then aborted a correct run, and that one with a pthread mutex hung it.

**Cost.** A run with a budget below 128 MiB starts compact, until a survey chooses a lattice.

**Second fix.** The trial held its timed patch while it initialized a neighbor of unknown size, so two patches that each fit could take 1.5 budgets.
A timed patch of over 1 MiB is now freed first, which costs one more call of its initializer.

**Limit.** A size is unknown until the initializer returns. So a node can briefly hold a patch that alone exceeds its budget.

**Tests.** `TrialTest.HoldsNoLargePatchWhileItInitializesAnother`, `TrialTest.IsOmittedIfANodeWouldHoldMoreThanItsShare`, `test_trial_does_not_throw_through_the_initializer`, and
`test_payload_counts_for_the_heap_of_its_node_alone`, which checks `tiles` again, with a budget.
