# The checkpoints of a recomputation counted as verified

- **Found by:** a model tester, on real processes.
- **Symptom:** With `--commit-interval 600`, an attempt with other values logged its step 400 as verified. Every later resume continued from there and failed. A differing reduction before a checkpoint was never noticed, and a `keep_step` in another step than before hung the run.
- **Cause:** A checkpoint has no commit, so the verifier accepted it unseen. For a marked step it waited for a commit that never existed.
- **Fix:** Every stored step is compared with the commit that covers it: the reductions and marks always, and the digest at the commit's own step. While the checkpoint is past the last verified commit, the log keeps that commit in a variable and the nodes keep its records. A resume returns to it, and deletes the checkpoints of former writers.
- **Cost:** A resume repeats up to one commit interval, as it does outside a recomputation.
- **Other options:** Dropping the whole recomputation at such a resume would never finish one that spans several jobs. A field in the recovery point would change the format of `control.log`. A new search with a `Rewind` would let the nodes compute from the wrong checkpoint until then.
- **Test:** `RecomputationTest.ResumeDiscardsTheCheckpointsOfAWrongAttempt`, `Recomputation.StepBetweenCommitsIsComparedByItsReductions` and `test_mark_of_an_uncommitted_step_is_a_difference`.
