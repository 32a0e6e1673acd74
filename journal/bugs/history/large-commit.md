# A commit of over 64 MiB was acknowledged and then unreadable

**Found by** model testers of membership and of clients. `watch` printed nothing, and `export` failed for that step and
all later ones.

**Cause.** Running nodes read at most 64 MiB of a commit file, and took the short result for corruption.

**Fix.** `load_history_segment` reads the whole file.

**Test.** `CommitHistoryTest.ReadsACommitOfOver64MiB`.
