# After a stop without a quorum, the last step waited for the whole backlog

- **Found by:** a model tester of batch jobs, with a slow archive and 2 of 4 nodes lost.
- **Symptom:** After 60 s the archive had step 26 of 108, so a time limit would have lost the others. A backlog of 1,000 steps also left
  80 MB of manifests and 160 MB of contributions.
- **Cause:** The nodes combined their parts only after writing all steps. So no step found a previous manifest, and each held all commits.
- **Fix:** After each step, a node joins and combines the steps from its last one on. A node that starts late still contributes, if the
  later step in the archive is of the same stop. A contribution holds only the commits since the previous one, and the publisher adds the rest.
  In the tester's scripts, the last step now takes 8 s, and the manifests take 4 MB.
- **Rejected:** Short manifests, as if the previous step were published. If it never is, the history has a gap.
- **Test:** `test_last_step_is_combined_before_the_backlog` failed without the early combination, and without the short contributions.
  The late node has no test.

**Superseded** by [one archive writer](../../one-archive-writer.md), whose tests replace or extend those above.
