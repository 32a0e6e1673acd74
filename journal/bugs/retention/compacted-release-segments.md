# `prune` made a stopped run of release 0.1 unresumable

**Found by** a model tester of the operator's tools. 0.1 refused the compacted segments, and this version refuses the
build id.

**Cause.** Compaction always writes the current format version.

**Fix.** `prune` deletes segments of version 1 that have no saved step, leaves the others unchanged, and says so.

**Test.** `test_version_1_segments_are_not_rewritten`.
