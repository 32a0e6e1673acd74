# A stop without a quorum did not retry the archive, and the resume dropped its step

**Found by** a model tester of the operator's tools, with one of 3 nodes lost and the archive unmounted for 15 s. The nodes exited with 75. In a batch job, the
steps since the last archived one would have been lost with the disks.

**Cause.** The offline archiver made one attempt. Only the log records a last step as kept, and this stop had no log. The failure of one older step also kept a
node from combining the parts of the others.

**Fix.** `run` and `node` retry until the deadline of a cluster with a quorum, and then fail. They do not retry missing records or another run's archive. After
the first failure they write `unarchived.step`, from which the next invocation keeps the step.

**Rejected.** To keep the step of every resume: each crash would add a step to the archive.

**Cost.** A stopped node that is cut off from both the cluster and the archive exits only after 10 minutes, with 1.

**Left.** The step is not kept if the node that restarts the log lacks the file. The run continues from that step, so it loses no progress.

**Tests.** `tests/test_archive_retries.py`.

**Superseded** by [one archive writer](../../one-archive-writer.md), whose tests replace or extend those above.
