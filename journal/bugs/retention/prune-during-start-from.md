# `--from` reported a loss while its source was being pruned

- **Found by:** a model developer, as a lead from [the other readers](prune-during-offline-read.md), and a model tester of the clients.
- **Symptom:** An intact, kept step had "no intact copy" of a patch, or was "incomplete".
- **Cause:** `SourceRun` listed the segments once, and `prune` replaced them with compacted ones during the listing or after it.
- **Fix:** It opens the directories again if they have changed during a listing, and lists again after a failed read.
- **Test:** Both cases of `test_source_is_compacted_during_a_start_from_it` failed without the fix.
