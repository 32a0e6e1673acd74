# A bundle in a path with a colon loaded the host's libraries

**Found by** a model tester of the operator's tools, with a time of day in the directory's name.

**Cause.** The loader splits `--library-path` at `:` and `;`, and then fell back to the system's directories.

**Fix.** The wrapper passes `$ORIGIN/../lib`, which the loader expands after the split.

**Test.** `test_bundle_runs_a_cluster_with_only_its_own_libraries` with `job-11:00;1`.
