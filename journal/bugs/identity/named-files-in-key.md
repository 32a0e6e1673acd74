# Two runs that differed only in a named file had one run key

**Found by** a model tester of storage. With another content of a file that `get_string` names, `watch` continued in the
other run, a directory without a log made steps unreadable, and `prune` deleted steps of the other run's archive.

**Cause.** The hashes of those files are control variables, and the key took only the origin from the variables.

**Fix.** The key and `run.identity` include them. Data of earlier releases has none.

**Test.** `test_runs_that_differ_in_a_named_file_are_kept_apart`.
