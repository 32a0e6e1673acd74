# Drains lost the progress of a recomputation

- **Found by:** a model tester, on real processes.
- **Symptom:** Three drains exited with 0, and the recomputation then started again from step 0.
- **Cause:** Repair copies only saved steps and, for a drain, a checkpoint after the last commit. Retention had dropped the verified step.
- **Fix:** During a recomputation repair also covers the verified step, and a drain also the checkpoint after it.
- **Cost:** Repair copies one more step.
- **Test:** `RecomputationTest.DrainsHandOverTheVerifiedStep`.
