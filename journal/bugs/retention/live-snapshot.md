# A live run changed its hard-linked snapshot

**Found by** a model tester of recovery tools. A `cp -al` snapshot of step 32 came to end at step 332, and had no
readable step.

**Cause.** A file's link count was checked only when it was opened.

**Fix.** `DirectoryWriter` checks it before each write and truncation, and copies a linked file first. That costs one
`fstat` per write. `node.log` has the same check before each message.

**Open.** Under `run`, a live snapshot shares `stderr.log` until the next start. The application writes to that descriptor directly, so no
check can precede the write. A pipe through `run` was rejected without a trial: a suspended `run` would block the nodes' output.

**Failed attempt.** Before each log message, the node copied a linked `stderr.log` and pointed descriptors 1 and 2 at the copy. The test passed,
but with a thread that printed a line per millisecond, the snapshot still grew by 35 to 38 kB in 5 s. The live files of 3 nodes also lost
1, 5 and 0 lines that were written during the copy. Losing output is worse than a longer text file in a snapshot, so the change was discarded.

**Tests.** `test_live_run_leaves_its_hard_linked_snapshot`, and `test_live_run_leaves_the_text_logs_of_its_snapshot`, which is expected
to fail for `stderr.log`.
