# The report of a failing task corrupted the heap

**Found by** a model tester, from a ThreadSanitizer report. 18 of 20 runs had a truncated `failed-task`, and about half a corrupted heap.

**Cause.** The report encoded the whole `PatchExecution` under the node lock. That lock has not stopped the other workers since they got their own queues, so it copied blocks that sibling tasks
were resizing and freeing.

**Fix.** `encode_task_snapshot` reads only what the task itself may read: the descriptor, its own messages and reductions, and the blocks that it declares. No other task can resize those. It
needs no lock, so the wait for a possibly deadlocked lock is gone too. The blocks are copied whole, although siblings may be writing other ranges, so that a read beyond the declared range
usually repeats in `replay`.

Waiting for the siblings was rejected: one of them may hang, or be the cause.

**Test.** `test_saved_task_is_intact_although_other_tasks_resize_their_blocks`. Its first form passed without the fix. It failed once the siblings existed only in the failing step and their
blocks had up to 2,000 sizes instead of 64; which of the two mattered was not separated.
