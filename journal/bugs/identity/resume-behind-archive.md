# An empty first disk skipped the archive check

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Directories at step 20 resumed although the archive had step 60.
- **Cause:** The first seed did not know the stored `--archive` yet.
- **Fix:** The node with the newest archived step, or else with `--from`, becomes the root of the control tree, and `check_start_sources` compares the first state with every join request. A check on each node was rejected: it would refuse a stale node that rejoins. Cost: a start is refused if half of the nodes get read errors from the archive and no other sees a step in it.
- **Test:** `test_directories_behind_the_archive_are_refused_and_write_nothing` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
