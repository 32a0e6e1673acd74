# `prune` of a `cp -al` snapshot pruned the running original

**Found by** a model tester of the operator's tools. `status` of the snapshot showed the original, and `prune` deleted
the original's steps.

**Cause.** A node locked and rewrote `endpoints.json` in place, so the snapshot shared its lock and addresses.

**Fix.** A node replaces a hard-linked `endpoints.json` before it locks it, and does the same for its logs. The file
records the directory's inode, so the snapshot of a live node does not count as in use.

**Test.** `test_prune_of_hard_linked_snapshot_leaves_running_original`.
