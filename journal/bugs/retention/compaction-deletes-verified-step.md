# Compaction deleted the verified step of a recomputation

**Found by** a model tester.

**Symptom.** After a `prune`, the loss of one more node sent a resumed recomputation back to a kept step.

**Cause.** Deletion spared the verified step, but compaction had its own condition, which spared it only while its writer was a member.

**Fix.** Both ask `ReplicaStore::has_recomputation_base`, and so does the deletion of a compacted source.

**Tests.** `PrunerTest.SparesTheVerifiedStepOfARecomputation`.

**Cost.** Segments with later steps are compacted only once the recomputation has passed them.
