# A joining node served another run's digests

**Found by** a model tester of membership. A leftover directory with a corrupt `control.log` joined, and `watch` through
it printed the other run's digests.

**Cause.** Commit files name no run, and the history appended to whatever was there.

**Fix.** The key file of [identity-3](foreign-segments.md) covers commit files too, for nodes and for offline
readers. Commits that an interrupted founding has imported are deleted at the next start, because that founding may have
another origin.

**Test.** `test_foreign_directory_without_log_is_refused` and
`test_offline_reader_refuses_foreign_directory_without_log`.
