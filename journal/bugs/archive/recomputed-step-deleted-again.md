# A corrupt archived step was computed again, and then deleted

**Found by** a model tester.

**Symptom.** A resume recomputed the archive's corrupt newest step. The nodes deleted it at once, the run exited with 0, and the step had no intact
copy.

**Cause.** The step counted as released, and a release could not be taken back.

**Fix.** A recomputation makes the released steps after its source unreleased. They are read back, and written again if necessary. No step is released
while it is the one from which a recovery would start. See [kept steps](../../kept-steps.md).

My first version left the reading back to the release. In 6 of 600 seeds of the new campaign the run finished first, because a defect suspends releases
until the next probe. So the end of an invocation reads all bytes of these steps, and so do stopped nodes and the `archive` command.

A model tester found that nothing undid it. If the lost copies returned before the recomputation reached such a step, the nodes claimed to hold it, and the
run failed at its end. A step that was released before, and whose records the nodes lack outside a recomputation, is now released again and counts as lost
(`test_abandoned_recomputation_leaves_the_steps_of_a_former_archive_released`).

**Tests.** `test_recomputed_step_replaces_its_corrupt_archived_copy`, `test_recomputed_step_of_killed_nodes_is_pending`, `fault_campaign --kept-steps`.

**Cost.** A new key in the retention state. Nothing without a recomputation.
