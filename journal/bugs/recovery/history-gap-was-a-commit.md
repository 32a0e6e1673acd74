# A recomputation took a gap in the history for a commit

- **Found by:** a model tester, on real processes.
- **Symptom:** The run failed with "it has 9 patches instead of 0", and called the application nondeterministic.
- **Cause:** The search and the verifier did not know the placeholder for lost commits.
- **Fix:** The search merges a gap into the interval of the next commit, so its steps are not stored as saved ones. A source whose awaited reductions lie in a gap is skipped.
- **Cost:** Kept steps inside a gap are not restored, because nothing could verify them.
- **Test:** `test_history_gap_is_skipped`.
