# Memory grew by 5 MiB per worker

**Found by** a model tester of the transport. With 64 workers a node took 361 to 432 MiB, against a bound of 130 MiB.

**Cause.** Each worker had a buffer cache of 4 MiB, a workspace for compression, a zero-filled signal stack, and a malloc arena of huge pages that is never trimmed.

**Fix.** The caches share 8 MiB, the workspaces come from a pool, the number of arenas is limited, and the signal stacks stay untouched.

**Result.** With 6 MiB of fields, the peak is 75, 128, 157 and 171 MiB for 1, 16, 64 and 128 workers, against a bound of about 130 MiB.

**Second attempt.** A heap profile with 128 workers showed, per worker: a signal stack of 128 KiB, which the heap's huge pages made resident;
90 KiB of buffers for borrowed tasks; and 170 KiB of arrays that its kernel uses. The stacks are now mapped separately, and the buffers are freed after each task.
Alternating runs on a loaded machine gave 161 and 158 MiB before and 146 and 148 MiB afterwards with 64 workers, and 180 and 159 MiB with 128.

**Still open.** With 2 or 4 arenas, with or without huge pages, 64 workers took 130 to 136 MiB, which is still not below the bound. That was not adopted.
The rest is the working memory of tasks that run at once, so only a limit on the running tasks could remove it.

**Cost.** Many workers share arenas for allocations that miss their caches, and lock the pool twice per chunk. That was not measured.

**Test.** `test_memory_bound_holds_with_many_workers`.
