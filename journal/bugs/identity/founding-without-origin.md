# A missing mount dropped the origin of a continued run

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The nodes founded a run without the origin, and replaced archived steps.
- **Cause:** That of identity-1.
- **Fix:** That of identity-1. This entry does not cover the archiver's handling of a manifest with another digest.
- **Test:** `test_origin_survives_a_missing_first_mount` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
