# `--recompute` succeeded without a comparison

- **Found by:** a model tester, on real processes.
- **Symptom:** A computation that differed, and so called `end_run` before the source's next commit, exited with 0. `export` wrote a wrong or empty file, and `run` archived a wrong step.
- **Cause:** Steps were compared when they reached a commit. Nothing required them to reach the last one.
- **Fix:** An `end_run` before the last commit to compare is a difference, in both commands.
- **Cost:** None.
- **Test:** `test_an_earlier_end_of_the_run_is_a_difference`.
