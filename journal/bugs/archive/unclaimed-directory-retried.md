# A paused resume with a new `--archive` ignored SIGTERM for 10 minutes

- **Found by:** a model tester of [the retries without a quorum](no-retry-without-quorum.md), which caused it.
- **Cause:** A missing `run.identity` counted as an unmounted archive. But only a cluster with a quorum creates that file.
- **Fix:** It is retried only if the stored log has claimed an archive and names this directory.
- **Test:** `test_paused_resume_does_not_retry_an_unclaimed_archive` failed without the fix. The tester's script passes.
