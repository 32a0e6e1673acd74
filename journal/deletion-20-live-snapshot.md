# A live run changed its hard-linked snapshot

**Found by** a model tester of recovery tools. A `cp -al` snapshot of step 32 came to end at step 332, and had no
readable step.

**Cause.** A file's link count was checked only when it was opened.

**Fix.** `DirectoryWriter` checks it before each write and truncation, and copies a linked file first. That costs one
`fstat` per write. `node.log` has the same check before each message.

**Open.** Under `run`, a live snapshot shares `stderr.log` until the next start. The application writes to that descriptor directly, so no
check can precede the write. A pipe through `run` was rejected without a trial: a suspended `run` would block the nodes' output.

**Tests.** `test_live_run_leaves_its_hard_linked_snapshot`, and `test_live_run_leaves_the_text_logs_of_its_snapshot`, which is expected
to fail for `stderr.log`.
