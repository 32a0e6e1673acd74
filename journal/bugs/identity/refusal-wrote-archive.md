# A refused resume wrote into the archive

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Stale directories exited with 1, but first published their last step.
- **Cause:** The refusal was a failed invocation, which archives its last step.
- **Fix:** The root announces the refusal, and no log starts. Archives that already have such a manifest are not repaired.
- **Test:** `test_directories_behind_the_archive_are_refused_and_write_nothing` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
