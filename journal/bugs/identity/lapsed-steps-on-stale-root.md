# A resume finished at a lapsed `--steps`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After the first node had missed the end of an invocation, the next one computed no step.
- **Cause:** The final step came from that node's stale settings, and clearing the lapsed setting left it unchanged.
- **Fix:** `resolve_invocation_settings` then takes the application's step count.
- **Test:** `test_step_count_lapses_although_the_first_node_has_not_reached_it` in `tests/test_start_sources.py`.
