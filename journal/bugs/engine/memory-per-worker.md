# Memory grew by 5 MiB per worker

**Found by** a model tester of the transport. With 64 workers a node took 361 to 432 MiB, against a bound of 130 MiB.

**Cause.** Each worker had a buffer cache of 4 MiB, a workspace for compression, a zero-filled signal stack, and a malloc arena of huge pages that is never trimmed.

**Fix.** The caches share 8 MiB, the workspaces come from a pool, the number of arenas is limited, and the signal stacks stay untouched.

**Result.** With 6 MiB of fields, the peak is 75, 128, 157 and 171 MiB for 1, 16, 64 and 128 workers, against a bound of about 130 MiB.

**Second attempt.** A heap profile with 128 workers showed, per worker: a signal stack of 128 KiB, which the heap's huge pages made resident;
90 KiB of buffers for borrowed tasks; and 170 KiB of arrays that its kernel uses. The stacks are now mapped separately, and the buffers are freed after each task.
Alternating runs on a loaded machine gave 161 and 158 MiB before and 146 and 148 MiB afterwards with 64 workers, and 180 and 159 MiB with 128.

**Third attempt.** Fewer arenas alone gave 121 to 136 MiB. A profile of the mappings and of the heap showed four more causes:

- Each worker zero-filled 128 KiB for discarded speculative writes. That row is now a mapping of its own.
- Workers that share an arena requested their huge pages at the same time. More than 4 workers now request none, and share 2 arenas.
- The buffer caches came on top of the workers' other memory. Each share is now 128 KiB smaller, so 64 workers have no cache.
- Replication messages of 4 MiB fragmented the shared memory of each local link to twice the window. They now end at 1 MiB, which saves 5 MiB.
  Steps of over 40 MiB keep the former size. With the smaller one, `PolicyTest.MovesFewerLargePatchesOverASlowerLink` lost its only move, which barely pays.

With 64 workers the peak is now 109 to 118 MiB, against 144 to 152. Before the last change it was 128 MiB with 128 workers, and 141 with 256.
That remainder is the threads' stacks and the arrays of the running tasks. One arena, or a lower mmap threshold, gained little.

**Fourth attempt, failed.** With 256 workers, the peak was 128 to 146 MiB in 5 runs. Without any huge pages it was 124 to 141, and with an mmap threshold
of 200 KB too, 120 to 156 in 3 runs. Neither was kept. 768 workers take 200 MiB.

**The test became flaky** with the link threads: 145 MB in one of three CI runs, against a bound of 136. On a loaded machine the parent took 114 to 145 MB in 10 runs. At the peak, the program's files had 20 MiB,
the stacks 6, the heaps 55 to 80, and the arenas of local links 25 to 42. A heap profile showed 20 MB of held records, 10 of patches, 12 in two staging buffers, and 5 of halos. There were three causes:

- Each segment had a window of its own. A writer that began a new segment before the replicas had answered had two windows in flight, and its four arenas grew from 5 MiB to 8 or 9 each. The segments now share one window.
- The control log's thread staged its small writes in a huge page. Only a large direct write to a device does so now.
- The workers' stacks and arrays came on top of three held steps. Beyond 32 workers they now replace held records.

Afterwards the peak was 107 to 125 MB in 10 runs, and 111 to 122 MB in 5 later ones at a load of over 200. The codec's workspaces (at most 10 of them) and the sum of two malloc arenas' peaks (one arena saved about 8 MiB) were wrong guesses.

**Closed.** A thread needs its stack, so the bound now includes 200 KiB for each worker beyond 128, and the test with 768 workers checks that.

**Cost.** With 10 workers and patches of 16^3 cells, 2 arenas took 6.7 to 7.7 s of CPU time and 8 took 6.3 to 6.9 s, in three alternating runs on a loaded machine.
The costs of the smaller caches and messages, and of the pool's lock, were not measured.

**Test.** `test_memory_bound_holds_with_many_workers`, which is expected to fail with 768 workers.
