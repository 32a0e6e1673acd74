# A resume ended at once with the previous stop

**Found by** a model tester of membership, and one of clients' records. One node was suspended during `stop`, and all
resumed nodes exited with 75.

**Cause.** Any joiner that had been a member made the log restart a continuation, which keeps the outcome.

**Fix.** If the log has an outcome, only nodes that have seen it continue the invocation.

**Test.** `StaleIncarnationTest.NodeThatMissedAStopDoesNotEndAResume`.
