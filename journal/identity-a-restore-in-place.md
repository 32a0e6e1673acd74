# A backup that was restored in place counted as an original

- **Found by:** a model tester's reading of the docs, as a lead. It was reproduced: `run` continued from the backup's step.
- **Symptom:** An overwritten `control.log` could complete a quorum, or restart the log from an old step.
- **Cause:** Only the birth time identified a copy. An overwritten file keeps it, and some file systems have none.
- **Fix:** `DirectoryStamp` records the change time of an anchor file, the directory's inode and a log position. Overwritten logs form a class of their own in a quorum, so a `chmod` does not let an original add to a copy. Costs: 2 small files for each change of voters; after `chmod -R` or `cp -al` on some directories, a restart without all voters may need `recover`. The rollback of a snapshot restores the metadata too, so it stays undetectable. No file system without birth times was tested.
- **Test:** `test_run_does_not_recover_from_a_backup` in `tests/test_recover.py`, with 3 kinds of restore in place.
