# A read of a step that `prune` deleted meanwhile reported corruption

**Found by** a model tester of the clients.

**Cause.** The reader of directories checked the retention rules only before a read.

**Fix.** After a failed read, it checks the current rules. Nodes already do so for each request.

**Test.** `test_pruned_reads.py`.
