# A rollback onto a pruned step listed it as saved, and the resume made no progress

**Found by** a model tester of the operator's tools, as a lead. Reproduced by deleting the newest manifest after a `prune`.

**Cause.** A pruned step keeps its manifest for the digests, and the newest manifest always counted as a saved step.

**Fix.** It does not if a `pruned-*` file selects it and its parts are gone. A resume from that deleted step is refused, and
names the manifest to delete next.

**Rejected.** Resuming from the last unpruned step at once. The rollback limits the prune rule, so the remaining manifests would
count as damaged steps unless the run archived the same steps again.

**Test.** `test_rollback_onto_a_pruned_step_names_its_manifest` fails without the fix.
