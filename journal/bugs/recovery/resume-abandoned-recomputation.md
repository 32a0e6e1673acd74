# A resume to the last commit abandoned its recomputation

- **Found by:** a model tester, on real processes.
- **Symptom:** `--steps` equal to the committed step gave exit code 0 at once. The final step was incomplete, and retention deleted the only complete one.
- **Cause:** The log finished as soon as the committed step was the final one.
- **Fix:** It finishes only once no recomputation is under way. A stop before that gives exit code 75.
- **Cost:** None.
- **Test:** `RecomputationTest.ResumeWhoseFinalStepIsTheLastCommitCompletesIt`.
