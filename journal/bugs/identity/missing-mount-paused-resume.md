# One missing mount paused a resume

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The run reported patches of an intact archived step as missing.
- **Cause:** Each node lists one share of the step, and listed nothing after a read error.
- **Fix:** `PeerArchiveReader` reads the files through other members. Dividing the shares again would need a second census round. Cost: that share crosses the network.
- **Test:** `test_resume_from_archive_with_bad_mounts` in `tests/test_start_sources.py`. That file and the tester's script were run with the fix.
