# The rule of a pruned archive backup deleted the original's steps

**Found by** a model tester of the operator's tools. Missing files were restored from a pruned backup, with its `pruned-*`
file. The next plain `prune` deleted four steps that neither it nor `--dry-run` named.

**Cause.** `prune` completed every rule that it found in the archive, and wrote it into the data directories.

**Fix.** It deletes in the archive by its own rule alone, and does not apply the archive's other rules to the data
directories. An interrupted command is completed by repeating it, as its error says.

## The file still hid the steps

Readers omitted the steps that the file names, and a resume from the archive copied its rule into the log for good.

| option | result |
|---|---|
| Birth time marks, as in data directories. | Archive files have none, so every existing rule would count as a copy. |
| An owner in the file, and foreign files are ignored. | A moved archive would report its pruned steps as lost. |
| No owner: a rule ends before the first step that it names and that is complete. | A reader that runs during `prune` would list steps that vanish a moment later, and report them as damaged. |
| Both: a file with this directory's inode and path applies whole, and any other by that evidence. | Chosen. |

`prune` deletes in ascending order, so the evidence is exact for a moved archive, an interrupted command and a copied file. It costs one
listing, as pruned steps have no directory. Files of earlier versions have no owner and take the same path. One case is inexact: if a
pruned step is restored into an archive that has moved, the later pruned steps are reported as lost until `prune` runs again.

**Tests.** `test_prune_does_not_apply_the_rule_of_an_archive_backup`, `test_rule_of_an_archive_backup_hides_no_step`,
`test_rule_of_an_archive_backup_hides_no_loss` and `test_pruned_archive_stays_pruned_after_a_copy`.
