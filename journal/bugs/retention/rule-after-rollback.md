# An old `pruned-*` file hid steps that were archived after a rollback

**Found by** a model tester of recovery tools. A step whose parts existed was reported as dropped by retention.

**Cause.** A resume limited the rules in the log, but readers applied the archive's file again in full.

**Fix.** The resume records a limit for each such file in a variable, which later manifests repeat. The archive's files
stay unchanged, so a read-only mount does not matter.

**Test.** `test_rule_spares_steps_archived_after_a_rollback`.
