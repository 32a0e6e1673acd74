# A read-only mount on the first node lost a consumer

**Found by** a model tester of the operator's tools. The job exited with 0 without a position file, and the next one
dropped the consumer's steps.

**Cause.** Only rank 0 created the file of a `--consumer`, through its own mount.

**Fix.** As for [deletion-8](consumer-lost-with-missing-mount.md).

**Test.** `test_consumers_are_archived_despite_two_read_only_mounts`.
