# An old `pruned-*` file hid steps that were archived after a rollback

**Found by** a model tester of recovery tools. A step whose parts existed was reported as dropped by retention.

**Cause.** A resume limited the rules in the log, but readers applied the archive's file again in full.

**First fix.** The resume recorded a limit for each such file in a variable. A resume that could not list the archive recorded none,
so a failed read again counted as absence.

**Fix.** The file records the version of the manifest that was the newest at the time. A rollback removes or rewrites that manifest, and
the rule then applies [only as far as steps are really deleted](prune-rule-of-archive-backup.md). That replaces the limits.

**Tests.** `test_rule_spares_steps_archived_after_a_rollback` and
`test_rule_that_a_resume_could_not_list_spares_the_steps_archived_again`.
