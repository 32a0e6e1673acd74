# `prune` of a backup asked for the original's archive

**Found by** a model tester of the operator's tools. On a copy of `node` directories, `prune` said "add --archive" with the
original's path. That command deleted the only copies of the original's steps.

**Cause.** A copy was recognized by `secret.owner`, which only `run` writes.

**Fix.** Directories whose logs are all copies count too, as they do for a [resume](../identity/copy-shares-archive.md).
Both need a file system with birth times and user attributes.

**First attempt.** It accepted a single directory. A model tester of the fix pruned a restored directory of the original
that way, and the resume hid the archive's steps. Fewer directories than nodes are now refused, with both remedies.

**Test.** `test_backup_of_node_directories_is_pruned_without_the_original_archive`.
