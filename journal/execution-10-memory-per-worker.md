# Memory grew by 5 MiB per worker

**Found by** a model tester of the transport. With 64 workers a node took 361 to 432 MiB, against a bound of 130 MiB.

**Cause.** Each worker had a buffer cache of 4 MiB, a workspace for compression, a zero-filled signal stack, and a malloc arena of huge pages that is never trimmed.

**Fix.** The caches share 8 MiB, the workspaces come from a pool, the number of arenas is limited, and the signal stacks stay untouched.

**Result.** With 6 MiB of fields, the peak is 75, 128, 157 and 171 MiB for 1, 16, 64 and 128 workers, against a bound of about 130 MiB.
The remaining growth is not identified; fewer arenas do not reduce it.

**Cost.** Many workers share arenas for allocations that miss their caches, and lock the pool twice per chunk. That was not measured.

**Test.** `test_memory_bound_holds_with_many_workers`.
