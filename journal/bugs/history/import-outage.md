# An archive outage was reported as a loss of commits

- **Found by:** a model tester of the fix that [tells clients of lost commits](../stored_run/offline-counts-omit-commits.md).
- **Symptom:** The archive was unmounted for 35 s just after a resume from it. `run` printed step 53 and then step 1,000, and `watch`
  failed. Nothing was lost.
- **Cause:** A commit that no member had for 20 s counted as lost, although the import of the history was still retrying.
- **Fix:** Each member reports whether it is importing, or waits for an archive that it can't open. No loss is declared meanwhile, so
  clients wait for the archive. The second condition covers a restart during the outage.
- **Test:** `ArchiveImport.CommitsOfAnUnmountedArchiveAreNotReportedAsLost`, seen to fail without the fix. The tester's script passes.
