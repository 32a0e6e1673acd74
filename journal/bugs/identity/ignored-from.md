# The --from of later nodes was ignored

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The run started at step 0 if the first node had no `--from`.
- **Cause:** Only the first seed opened the source.
- **Fix:** The node with the newest archived step, or else with `--from`, becomes the root of the control tree, and `check_start_sources` compares the first state with every join request. Origins are compared by step and digest, since paths differ between hosts.
- **Test:** `test_from_applies_although_the_first_node_omits_it` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
