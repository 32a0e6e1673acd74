# A resume from a pruned backup hid the archive's steps

**Found by** a model tester.

**Symptom.** After the resume had archived a step, every reader called the earlier archived steps dropped. Their files were intact.

**Cause.** Each manifest repeats the nodes' rules, and readers applied them to the archive unchecked. Only rule files were checked against the
directory.

**Fix.** A manifest's rule applies only up to the first complete step that it names. Kept steps that the nodes pruned before they were archived are
left out of the archive's list, or they would count as lost.

**Tests.** `test_resume_from_a_pruned_backup_hides_no_archived_step`, and the campaign's archive checker.

**Cost.** One listing of the archive per rule. The restored nodes' own log still has the rule, so they do not audit those steps. `verify` and `status
--archive` do.
