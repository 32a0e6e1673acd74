# `prune` kept only the lost step during a recomputation

**Found by** a model tester.

**Symptom.** `prune --keep-last 1` deleted every intact step while the nodes computed the newest one again.

**Cause.** The coordinator took `is_recovered` for proof that the newest step is complete, but a recomputation recovers from its source. A stop during
the pause before it passed too, as a finished run.

**Fix.** `may_lack_newest_step` covers both. The command refuses with the reason before it sends the rule.

**Tests.** `ClientCommands.PruneRuleWaitsUntilTheNewestStepIsComplete`.

**Cost.** `prune` cannot free space during a recomputation.
