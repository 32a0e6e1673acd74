# A node that had missed a checkpoint failed the resume

**Found by** a model tester of membership, and one of clients' records. The resumed run reported a deadlock of a correct
program.

**Cause.** A survivor of an older epoch kept its state if the later epochs had committed nothing. Checkpoints release
steps as commits do, but did not advance `commit_epoch`.

**Fix.** A checkpoint advances `commit_epoch`. A survivor of an earlier epoch restarts, and no longer makes the resume a
continuation of its invocation, which had skipped the checks of settings and archive.

**Test.** `StaleIncarnationTest.NodeThatMissedACheckpointDoesNotFailAResume`.
