# The rule of a pruned archive backup deleted the original's steps

**Found by** a model tester of the operator's tools. Missing files were restored from a pruned backup, with its `pruned-*`
file. The next plain `prune` deleted four steps that neither it nor `--dry-run` named.

**Cause.** `prune` completed every rule that it found in the archive, and wrote it into the data directories.

**Fix.** It deletes in the archive by its own rule alone, and does not apply the archive's other rules to the data
directories. An interrupted command is completed by repeating it, as its error says.

**Open.** Readers still omit the steps that the file names. A rule file in an archive has no owner, and its size is a
counter, so an owner needs a new format. The birth time marks of data directories were examined: archive files have
none, so every existing rule would count as a copy, and a moved archive would report its pruned steps as lost.

**Tests.** `test_prune_does_not_apply_the_rule_of_an_archive_backup`. `test_rule_of_an_archive_backup_hides_no_step` is
expected to fail.
