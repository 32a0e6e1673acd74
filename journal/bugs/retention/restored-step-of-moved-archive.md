# A restored step made the pruned steps of a moved archive lost

**Found by** a model tester.

**Symptom.** After one pruned step was restored into a copy of the archive, `verify` called the later pruned steps lost. The manual advised another
`prune`.

**Cause.** A rule file from another path may be a backup's, so it applied only up to the first complete step.

**Fix.** The whole rule applies if it was written in the run's own `--archive`, or if its first step is gone. Complete steps stay readable in any
case. The files alone cannot decide it: a backup's rule and one lost step look like a moved archive and one restored step.

**Tests.** `test_restored_step_of_a_moved_archive_makes_no_pruned_one_lost`. `test_rule_of_an_archive_backup_hides_no_loss` is the opposite case.

**Cost.** None.
