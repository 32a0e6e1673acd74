# A vector reduction broke the memory bound

**Found by** a model tester of the core. With 576 patches on 3 nodes and a sum of 65,536 elements, a node with 0.4 MiB
of fields used 577 to 625 MiB.

**Causes.** The engine kept each patch's contribution until the result arrived, to add it again in a new epoch. And an
exact partial sum takes about 90 bytes per element, of which a node has two copies, and one per child, for each open step.

**Fix of the first.** The reducer keeps the node's merged partial result across epochs, and the engine keeps nothing.
The test's nodes use 58 to 67 MiB instead of 199.

**A third cause** made that test fail under load, at 110 MiB. A thief returned its results by elapsed time alone, and a loan's limit counts
only its inputs. Results now leave at 1 MiB too. In 12 runs on 2 crowded cores, the peak was 58 to 89 MiB before, growing with the lent tasks, and 58 to 64 after.

**Open.** That does not suffice for the tester's case, which uses 419 MiB, or 317 MiB with 9 patches. It needs a
smaller representation of vector sums, or a step window that counts their bytes.

**Tests.** `test_contributions_are_not_retained_per_patch`. `test_memory_bound_holds_with_a_large_sum` is expected to fail.
