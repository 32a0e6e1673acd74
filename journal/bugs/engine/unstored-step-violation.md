# A mistake in an unstored step was reported as a deadlock

**Found by** a model tester of documented limits, with `--commit-interval 4`.

**Cause.** Ids, destinations and merges were validated only when the stored step was complete, which the mistake prevented.
An exception in a later step hid the mistake in the same way.

**Fix.** Before the root reports a deadlock or a failed step, `FinishedStepCheck` merges the summaries of the earlier steps and looks up their references.

**Cost.** A node copies the summaries of unstored steps when it reports a commit: 16 bytes per patch and step.

**Test.** `test_mistake_in_an_unstored_step_precedes_a_later_failure`.
