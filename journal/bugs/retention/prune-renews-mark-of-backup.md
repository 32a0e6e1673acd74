# `prune` on one host made the rule of a backup binding

**Found by** a model tester of the operator's tools. One of 5 directories was restored from a pruned backup. After a plain
`prune` on each host, the resumed run deleted the kept steps on all nodes.

**Cause.** A rule binds if all given directories have it, which one directory satisfies. `write_marks` then wrote that
earlier rule again with the present path, so the [check of a resume](pruned-backup.md) took it for current.

**Fix.** The mark of an earlier rule is written only where it is missing. It is missing somewhere only if the log has
the rule, or if it is current in another directory.

**Test.** `test_prune_on_each_host_does_not_adopt_the_rule_of_a_backup`.
