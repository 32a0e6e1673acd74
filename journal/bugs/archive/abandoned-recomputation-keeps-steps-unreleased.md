# An abandoned recomputation leaves released steps on the nodes' list

**Found by** a model tester, on real processes. It came with the revocation of releases in a recomputation.

**Symptom.** A run had changed `--archive` to a new directory. It began to compute lost steps again, and then the lost
copies returned. From then on `list-steps` showed the steps of the former archive as saved on the nodes, which had
deleted them long ago. The archiver kept trying to write them, and failed the run after its final step. Without the
recomputation, those steps cause only a warning.

**Cause.** `Archiver::revoke_recomputed_releases` marks every kept step after the source as unreleased, before it is
stored again. A return to the last commit does not undo that for the steps that were never reached, and only a read from
the present archive releases a step.

**Fix.** None yet.

**Test.** `test_abandoned_recomputation_leaves_the_steps_of_a_former_archive_released`.
