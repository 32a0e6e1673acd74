# Readers of directories reported damage during a `prune`

- **Found by:** model testers of storage (a lead about `verify`) and of the clients (`export`). Both were reproduced.
- **Symptom:** `verify` named up to 404 of 700 intact or pruned steps as damaged, on stopped and on running clusters. A read of a kept step failed
  as incomplete.
- **Cause:** A reader lists the files and the rules once. `prune` then deleted those files, or replaced them with compacted ones.
- **Fix:** Damage counts only if no rule, compaction or deletion has changed the directories meanwhile. Otherwise the reader opens them again:
  `verify` repeats the damaged steps, and a read continues after its last record. Cost: after a damaged step, `verify` prints the remaining
  lines at its end, and a read of a lost step is tried twice.
- **The same mistake:** `status` of a stopped cluster once counted 2 copies during a `prune`. It counts again too, which has no test.
- **Tests:** `test_verify_during_a_prune_reports_no_damage` and `test_kept_step_is_compacted_during_a_read` failed without the fix.
  So did `test_status_during_a_prune_counts_all_copies`, with `min_copies: 0`.
