# `--recompute` resumed whichever run its directories held

- **Found by:** a model tester, on real processes.
- **Symptom:** With the source's own `--data-dir`, the command computed nothing, exited with 0, and replaced the source's archive, commit interval and retention. With the archive of an earlier `--recompute`, it exited with 0 without the step. Conversely, the same command was refused after the source had been pruned.
- **Cause:** Whether a start was a resume was decided by the origin alone. A computation from step 0 has none, two requests can share one, and the same request can choose another.
- **Fix:** The run stores its request: the step, and the digest of the source's commit that verifies it. `--recompute` resumes exactly the runs with the same request. Each process checks its directories, and the node that starts the log checks the log. A resume without the option erases the request, because it compares nothing. A run from which the step was pruned is refused too.
- **Cost:** One control variable.
- **Test:** `test_cluster_refuses_the_data_directory_of_its_source`, `test_cluster_resumes_only_the_same_recomputation` and `test_cluster_resumes_after_its_first_step_was_pruned_from_the_source`.
