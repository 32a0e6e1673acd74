# A live run changed its hard-linked snapshot

**Found by** a model tester of recovery tools. A `cp -al` snapshot of step 32 came to end at step 332, and had no
readable step.

**Cause.** A file's link count was checked only when it was opened.

**Fix.** `DirectoryWriter` checks it before each write and truncation, and copies a linked file first. That costs one
`fstat` per write. A live snapshot still shares the text logs until the node restarts.

**Test.** `test_live_run_leaves_its_hard_linked_snapshot`.
