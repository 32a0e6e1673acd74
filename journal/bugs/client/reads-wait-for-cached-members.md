# Each Python read of a dead cluster's directory took 1 to 6 s

**Found by** a model tester of [the fix for a dead node's directory](python-directory-of-a-dead-node.md), of which it is a regression.

**Cause.** Each subcommand asked the cached members before it opened the directory.

**Fix.** If no process uses the directory, it is read first.

**Test.** `test_python_watcher_reads_its_directory_without_waiting_for_dead_nodes`.
