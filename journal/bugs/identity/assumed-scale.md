# An assumed scale overrode the stored one

- **Found by:** a model tester of membership.
- **Symptom:** A resume on more nodes ended those that held the run.
- **Cause:** A node took the scale of any peer before it read its own directory.
- **Fix:** The stored scale comes first. Advertisements name the source of a scale, and a node that has assumed one restarts with the better one. Cost: that restart.
- **Test:** `test_stored_scale_applies_although_empty_nodes_start_first` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
