# A backup that was restored in place counted as an original

- **Found by:** a model tester's reading of the docs, as a lead. It was reproduced: `run` continued from the backup's step.
- **Symptom:** An overwritten `control.log` could complete a quorum, or restart the log from an old step.
- **Cause:** Only the birth time identified a copy. An overwritten file keeps it, and some file systems have none.
- **Fix:** `DirectoryStamp` records the birth and modification times of an anchor file that it renews, the directory's inode and a log position. Overwritten logs form a class of their own in a quorum, so a `chmod` does not let an original add to a copy. The first version used the change time, and a model tester of storage showed that one `cp -al` then made a healthy log count as lost. The change time now applies only without birth times. Cost: a node writes 2 small files every 10 s. The rollback of a snapshot restores the metadata too, so it stays undetectable. No file system without birth times was tested.
- **Test:** `test_run_does_not_recover_from_a_backup` in `tests/test_recover.py`, with 4 kinds of restore in place, and `test_hard_linked_snapshot_leaves_the_log_an_original`.
- **Open:** A backup with the newest stamp that is copied over the directory with its modification times. The guarantee excludes that restore. It has the same voters, so any other log of a quorum has the later commits, and harm takes 3 faulty disks. Only change times reveal it, and `stat` shows the same after a `cp -al` snapshot that was deleted again. Trusting them, as the first version did, would pause a healthy cluster after 2 losses. Expected failure: the `with_times` case of `test_run_does_not_recover_from_a_backup_with_the_newest_stamp`.
