# A recomputation began without its imported file

- **Found by:** a model tester, on real processes.
- **Symptom:** The file had been deleted, as the manual allows. After a loss the nodes went back to step 0 and failed, instead of waiting for the lost nodes.
- **Cause:** The check before the `Rewind` got the fingerprint that was cached at the start.
- **Fix:** The fingerprint is returned only while the path exists.
- **Cost:** A file that was changed, or a plotfile that lacks some of its files, is still found only by the first read, which fails the run. Hashing it again would block the root for up to a second.
- **Test:** `test_run_stays_paused_without_its_imported_file`.
