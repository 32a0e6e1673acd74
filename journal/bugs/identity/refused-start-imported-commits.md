# A refused start left the source's commits on a disk

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After a refusal for differing `--from-step` values, the corrected start served the source's digests for steps that it had computed itself.
- **Cause:** The root copied the source's commits before it compared the nodes, and kept them at the next start.
- **Fix:** The import begins only after all checks. `DirectoryGuard` also discards the commits of a founding that was interrupted after them.
- **Test:** `test_different_origins_are_refused_on_all_nodes` in `tests/test_start_sources.py`.
