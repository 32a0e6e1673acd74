# A corrupt shared chunk cost one pause for each step

- **Found by:** a model tester, on real processes.
- **Symptom:** 100 steps that shared a chunk without an intact copy cost 100 pauses and restarts. Conversely, intact copies that returned did not end a recomputation that corruption had caused.
- **Cause:** The search read only metadata, and made up for it with a permanent list of the steps that had failed.
- **Fix:** Once a record has been corrupt, a step with a complete listing is also read before it is accepted. No step is excluded for good.
- **Cost:** Each such candidate is read from all copies, up to a member's first bad record.
- **Test:** `test_corrupt_chunk_of_many_steps_costs_one_restart`.
