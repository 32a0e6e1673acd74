# One directory restored in place paused a resume of 3 nodes

- **Found by:** a model tester of recovery tools.
- **Symptom:** The restored node took the others for another history "at step 0".
- **Cause:** Its old lineage attributed the steps of the newer commit files to the wrong generation. Such a node joins a history that has reached its step, but a new generation acknowledges no step before its third node has joined.
- **Fix:** The base step of the newest generation counts as reached.
- **Test:** `RestartTest.LogOfAnEarlierGenerationBesideNewerCommitFilesJoinsARestartOfThreeNodes`.
