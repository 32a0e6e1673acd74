# An empty archive hid lost commits

- **Found by:** a model tester, as a lead about the fix for an [archive outage](import-outage.md). Reproduced in the simulator.
- **Symptom:** All nodes had lost their commit files, and the archive had no step yet, or was a confirmed empty replacement. The loss was never
  declared, so `min_copies` stayed unknown without a warning, and clients waited without end.
- **Cause:** An unmounted archive looks empty, so every empty archive counted as a pending import.
- **Fix:** The root ignores a pending import if the log shows that the archive never received the commit, or that the operator has confirmed a
  directory without the archived steps. Otherwise an outage can't be told from a loss: clients still wait, but after 20 s `status` names the steps, with `min_copies` 0.
- **Second cause:** If no history could be continued, the absent range grew with each commit, which restarted the 20 s. It now omits the
  commits that the replicated state still has.
- **Tests:** `ArchiveImport.ArchiveBeforeItsFirstStepHidesNoLostCommit` and `ConfirmedEmptyArchiveHidesNoLostCommit` failed without the fix.
