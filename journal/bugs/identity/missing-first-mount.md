# A missing mount on the first node restarted a campaign

- **Found by:** a model tester of the operator's tools.
- **Symptom:** A job on empty disks ran from step 1, although 4 of 5 nodes saw the archive.
- **Cause:** Only the first seed read the archive.
- **Fix:** The node with the newest archived step, or else with `--from`, becomes the root of the control tree, and `check_start_sources` compares the first state with every join request. Sending the archived state to the first seed was rejected: the settings and the history import would have had to follow it. Cost: a founding whose root is not the first seed takes 10 s, and `node` refuses an unwritable archive only once the founders have met.
- **Test:** `test_resume_from_archive_with_bad_mounts` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
