# `export --recompute` refused the directories of a minority

- **Found by:** a model tester, on real processes.
- **Symptom:** After 2 of 4 disks were lost, it refused even a saved step that a plain `export` read.
- **Cause:** It listed all saved steps, which needs the current end of the run.
- **Fix:** A listing that is needed only up to a step accepts directories that have committed that step.
- **Cost:** None.
- **Test:** `test_directories_without_a_majority_of_the_voters_suffice`.
