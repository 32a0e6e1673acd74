# Nodes exited 10 s late

**Found** on 499 machines: in healthy runs, most nodes exited 12 s after the last commit.

**Cause.** Before its exit, a node asks each member that has served a reader whether that reader has finished. If that member exits and is removed first, its links are
closed without a link failure, so the query ended only with the session timeout.

**Fix.** A view closes the sessions of the members that it lacks. Real processes, with the reader's node stopped after the last commit: the last exit came after 13.1 s, and
now comes after 3.4 s. Single runs.

**Test.** `RemovalOfTheNodeOfAReaderEndsTheWait`.
