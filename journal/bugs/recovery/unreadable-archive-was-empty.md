# An archive outage restarted a campaign from step 0

- **Found by:** a model tester, on real processes.
- **Symptom:** Read errors that outlasted `--recompute-after` made the run compute its whole history again, also after they had ended. A deleted source of `--from` failed the run instead of pausing it.
- **Cause:** A failed read became an empty listing. The listing of the origin threw.
- **Fix:** Each inventory reports the archive's read errors. A missing manifest counts only if the identity file is readable and the directory is not marked as unconfirmed, since all files are missing from an unmounted directory. The search waits at such a step and retries, as it now does for the origin and an imported file. It also lists the step again whose loss began the search.
- **Cost:** A file that stays unreadable keeps the run paused until it is deleted. The reason names the file.
- **Other option:** Computing from an older step meanwhile, and rewinding again when the archive returns, needs no operator for a bad sector. But a run that is computing from step 0 looks healthy, and would hide the outage for days.
- **Test:** `RecomputationTest.UnmountedArchiveIsNotEmpty` and `test_run_stays_paused_without_its_origin`.
