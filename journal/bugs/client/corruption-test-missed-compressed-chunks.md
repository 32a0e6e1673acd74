# A test of `verify` corrupted nothing when a chunk was compressed

**Found by** a model developer, in a CI run on a loaded machine. `test_stopped_cluster_retention_and_corruption` expected
1 copy, and `verify` counted 2.

**Cause.** The test replaces the last 64 bytes of the export wherever they occur in a node's files. Its chunks had exactly 1 KiB, the smallest
size that is compressed, and a node compresses only if its measurements say that this saves time. The segments of the failed run held those bytes
on neither node, so nothing was corrupt, and `verify` was right.

**Fix.** The test uses one field instead of two, whose chunks are never compressed, and asserts that the bytes are in a segment. Its other
assertions are unchanged.
