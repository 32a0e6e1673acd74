# A job that was killed before its first archived step lost its consumers

**Found by** a model tester of the clients. The next job had no consumer, and deleted the unread steps.

**Cause.** The position files were read only together with a manifest.

**Fix.** A founding without an archived step, also one with `--from`, registers the consumers of the archive. A node that sees
`run.identity` takes precedence as the root, so a missing mount on another node does not hide them.

**Test.** `test_consumer_outlives_job_without_archived_step`.
