# `series` failed while the nodes were importing the archive's commits

- **Found by:** a model tester, as a lead: the first 2 nodes died right after a resume from the archive.
- **Symptom:** For about 10 s, "none of the known nodes has sent its commit record".
- **Cause:** [Another member imports the commits](../history/import-by-one-node.md) only after its peers have failed to send them.
  `watch` waited for that, but `series` and `list-steps` asked each node once.
- **Fix:** They ask again for up to 60 s while a running or recovering node lacks the commits. Cost: for commits that are lost, the
  error comes only when the cluster has declared the loss.
- **Rejected:** Reading the archive directly. The client's machine may not have it.
- **Test:** `test_series_waits_for_the_import_of_archived_commits` failed without the fix. It deletes the commit files in place of the deaths.
