# Each worker kept a padded copy of a large patch

**Found by** a model tester of the engine. With one patch of 16 MiB and 32 workers, a node grew by 22 MiB whenever the boundary task ran on another worker.

**Cause.** The padded arrays were thread-local, and were never freed.

**Fix.** A worker whose arrays exceed 2 MiB passes them to a pool of the process at the end of its task. So their number follows the concurrent halo
tasks. A worker prefers the array that it had last, which may still be in its cache. Freeing them instead would cost page faults and a fill with NaNs
in each task.

**Test.** `PaddedArray.LargeArrayServesTheNextTaskOfAnyThread`.

**Cost.** Two mutex operations for a task that pads over 2 MiB.
