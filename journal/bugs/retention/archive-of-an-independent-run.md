# `prune` and `recover` confused two runs of one input

**Found by** a model tester, from the [same mistake in `list-steps`](../stored_run/list-steps-of-another-run.md).

**Symptom.** Two independent runs have the same input and build. `prune --data-dir run1 --archive archive2` exited with 0, and deleted the second run's kept steps by the first run's rule. So did the
first run's own archive path, after the archive had been moved and the second run had used the path. `recover --data-dir run1 run2` marked the directories of both runs, or of the one that was ahead.

**Cause.** `prune` compared only the run key, which such runs share. `recover` compared nothing.

**Fix.** `prune` refuses an archive of another campaign. A run may have taken such an archive over, by naming it at a resume, and `run.identity` then still names the founder. So the archive also counts as
the run's if one of its manifests has the run's campaign id. `list-steps` shares that rule. `recover` refuses directories with different run ids, as every reader does.

**Cost.** For an archive that another campaign has founded, the manifests are read from the newest on until one matches.

**What remains.** A copy of a run keeps its campaign id, so `prune` cannot tell the copy's archive from the original's. Nor can it for runs of builds that stored no campaign id.

**Tests.** `test_prune_refuses_the_archive_of_an_independent_run` and `test_recover_refuses_the_directories_of_two_runs` failed without the fix.
`test_prune_accepts_an_archive_that_the_run_has_taken_over` guards the former behavior.
