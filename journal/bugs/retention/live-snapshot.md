# A live run changed its hard-linked snapshot

**Found by** a model tester of recovery tools. A `cp -al` snapshot of step 32 came to end at step 332, and had no
readable step.

**Cause.** A file's link count was checked only when it was opened.

**Fix.** `DirectoryWriter` checks it before each write and truncation, and copies a linked file first. That costs one
`fstat` per write. `node.log` has the same check before each message.

**`stderr.log`.** Under `run`, the application writes to that descriptor directly, so no check can precede the write. The node therefore reads
the link count before each log message and every 0.25 s. If it exceeds 1, `StderrRotator` renames the file and points descriptors 1 and 2 at a
new one. No line is lost, since the former file stays. The snapshot can still gain the output of those 0.25 s, and that of processes which the
application has started. A pipe through `run` was rejected without a trial: a suspended `run` would block the nodes' output.

**Regression.** A second tester found that a failed `run` then showed no "last output" from before the snapshot, because it read only the new
file. It now reads the rotated ones first: `test_failed_run_shows_the_output_from_before_a_snapshot`.

**Failed attempt.** Before each log message, the node copied a linked `stderr.log` and pointed descriptors 1 and 2 at the copy. The test passed,
but with a thread that printed a line per millisecond, the snapshot still grew by 35 to 38 kB in 5 s. The live files of 3 nodes also lost
1, 5 and 0 lines that were written during the copy. Losing output is worse than a longer text file in a snapshot, so the change was discarded.

**Tests.** `test_live_run_leaves_its_hard_linked_snapshot`, `test_live_run_leaves_the_text_logs_of_its_snapshot` and
`test_application_output_continues_in_a_new_file_after_each_snapshot`.

## A write in progress reaches the snapshot

**Found by** a run of all tests on an overloaded machine: `test_live_run_leaves_its_hard_linked_snapshot` saw a segment change.

**Cause.** The test suspended the nodes at an arbitrary instruction. A write that has already checked the link count goes to the linked
file, and no check can prevent that. A probe suspended busy nodes 1,200 times, and read each disk thread's system call from `/proc`:

| disk threads when suspended | samples | snapshot changed |
|---|---|---|
| all in `futex`, `fsync` or `fdatasync` | 1,032 | 0 |
| one in `pwrite` | 143 | 73 |
| one elsewhere | 25 | 2 |

With the test's own workload on a less busy disk, none of 450 samples was in a write.

**Fix.** The test takes its snapshot when all disk threads wait. Its assertions are unchanged. Comparing only from a later step on was
rejected, because that would miss one write after the snapshot.
