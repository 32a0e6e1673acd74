# A fatal task ended the holder of a last copy

- **Found by:** a model tester, on real processes.
- **Symptom:** One task that raised SIGKILL ended all 3 holders of its patch's records, in 6 of 6 runs with `--commit-interval 10`.
- **Cause:** A lost patch's only holder is spared as an heir. It was counted twice if it also had the patch's state in memory.
- **Fix:** The plan counts the distinct holders of each listed record. That includes the records of nodes that were lost earlier.
- **Cost:** None.
- **Test:** `RecoveryPlan.SparesTheHolderOfALastCopyThatAlsoHasTheState`.
