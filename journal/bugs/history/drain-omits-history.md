# `drain` succeeded before the commit history was copied

**Found by** a model tester of storage, and one of membership. After 3 nodes were replaced by `drain`, without any
fault, the new nodes had 19 of 130 commit files, and kept steps were unreadable.

**Cause.** A drain waited only for the repair of segments. A new node copies the commits in the background, and nothing
counted them.

**Fix.** Each member reports the commit ranges that it lacks in the audit (`HistoryHealth`). The root publishes the
repaired epoch only once 3 members that stay have every commit. Voter promotion and `stop` do not wait for it. A range
that no member has is reported as lost after 20 s, so a drain does not hang on it.
Clients then fail with that report instead of waiting, and `run` continues behind the range.

**Test.** `HistoryRedundancyTest.DrainWaitsForTheCopyOfTheHistory` and
`test_commits_that_no_node_has_are_reported_as_lost`.
