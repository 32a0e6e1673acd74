# `export --data-dir` returned another run's step

**Found by** a model tester of the clients. A second run with another origin had taken over the archive's path, and
`export` of the first run wrote its bytes with exit code 0.

**Cause.** Readers compared only the run identity, and verified records against the archive's own commit.

**Fix.** Readers compare the run key, and the archive's digest of the step with the run's.

**Test.** `test_readers_ignore_archive_of_another_origin`.
