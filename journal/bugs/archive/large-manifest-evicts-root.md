# A manifest of 1 GB got its writer evicted

**Found by** a model tester, whose finished run exited with 75. With 32,768 persistent elements and 4,000 steps on 3 nodes, `run` reproduced the eviction of the root,
but exited with 0. A node that is evicted after the end can exit with 75. One attempt under `node` had no eviction.

**Cause.** The root copied the manifest twice on its event loop, and sent no heartbeat for seconds.

**Fix.** The manifest goes to the disk as a chain that shares the reductions' bytes. Files and messages have the same bytes as before.
The same run had no eviction, and ended 18 s after the final step instead of 37 s.

**Unchanged.** The event loop still hashes the whole manifest, and the [memory](manifest-memory.md) still grows with it.
A node that finds no intact `run.identity` still reads and copies the newest manifest on its event loop.

**Test.** `Archive.ManifestIsWrittenWithoutCopyingItsReductions` fails without the fix.
