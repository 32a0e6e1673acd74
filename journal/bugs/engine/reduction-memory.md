# A vector reduction broke the memory bound

**Found by** a model tester of the core. With 576 patches on 3 nodes and a sum of 65,536 elements, a node with 0.4 MiB
of fields used 577 to 625 MiB.

**Causes.** The engine kept each patch's contribution until the result arrived, to add it again in a new epoch. And an
exact partial sum takes about 90 bytes per element, of which a node has two copies, and one per child, for each open step.

**Fix of the first.** The reducer keeps the node's merged partial result across epochs, and the engine keeps nothing.
The test's nodes use 58 to 67 MiB instead of 199.

**A third cause** made that test fail under load, at 110 MiB. A thief returned its results by elapsed time alone, and a loan's limit counts
only its inputs. Results now leave at 1 MiB too. In 12 runs on 2 crowded cores, the peak was 58 to 89 MiB before, growing with the lent tasks, and 58 to 64 after.

**Fixes of the rest.** The tester's case still used 419 MiB. These changes were measured in this order, in single runs on a loaded machine:

| change | case | peak, MiB |
|---|---|---|
| Elements are packed into about 14 bytes, in blocks that copies share. | 524,288 elements, one step | 278 to 110 |
| A loan counts its contributions, and is limited to 4 times the owner's patches plus 4 MiB. | the tester's | 139 to 81 |
| Commits [share their values](../membership/large-log-entries.md), and unresolved long reductions close the step window. | 524,288 elements, one step | 110 to 78 |
| Reductions and log entries bypass the shared memory of local links, where the root had a copy per peer. | 65,536 elements, 8 nodes of which one lags | 230 to 67 |

The old and new sums gave the same bits for 100,000 random vectors of terms.

**Cost.** Adding a scalar contribution takes 77 ns instead of 40, and an element of a long one 31 ns instead of 24.

**Open.** A persistent result stays in the control log's snapshot for 5 commits, and the log grows to twice that before it is compacted. With the copies in transit,
20 steps on 3 nodes take 91 MiB at 131,072 elements, 149 at 262,144, 261 at 524,288 and 385 at 1,048,576. The tester's case takes 130 MiB with
`--commit-interval 20`, and 119 MiB on 16 nodes. Stopping at the next commit while uncommitted results exceed 4 MiB gained nothing, and was dropped.

A further attempt used 8 steps of 1,048,576 elements, in single runs. From 412 MiB, compacting the log regardless of its snapshot's size gave 366, an mmap threshold of 1 MB 333,
and both 380. Neither was kept. The 5 results that a task may await, two partial sums and two workers' contributions alone take 84 MiB.

**Tests.** `test_contributions_are_not_retained_per_patch`, `test_memory_bound_holds_with_a_large_sum`, `test_large_sums_do_not_accumulate_while_one_node_lags`
and `test_skipped_round_is_named_if_its_size_stops_later_steps`. `test_memory_bound_holds_with_a_sum_of_a_million_elements` is expected to fail.
