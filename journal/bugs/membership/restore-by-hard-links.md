# A directory that was restored by hard links counted as an original

- **Found by:** a model tester of membership. It was a regression of the change from change times to birth times in [the stamp](../identity/restore-in-place.md).
- **Symptom:** 2 of 5 voters were replaced, and a third directory was restored from a `cp -al` snapshot with `cp -al`. The 3 old directories restarted the log at step 90, although step 470 was acknowledged. `run`'s automatic recovery and the mark of `recover` had the same gap.
- **Cause:** The snapshot held the inodes of `control.log` and of the stamp's anchor. Linking them back restored their birth and modification times exactly.
- **Fix:** `DirectoryWriter` advances an anchor's modification time, durably, before it removes or replaces the anchor. That reaches every hard link, so the stamp of an outdated snapshot no longer matches. Taking a snapshot still leaves the log an original, and no byte of a snapshot changes. Cost: running a node on a hard-linked snapshot makes the original's log count as overwritten until its next stamp.
- **Second fix:** A snapshot without a stamp, or with the newest one, was still not recognized. A file that is replaced while it has another hard link now gets the attribute `user.nudge.superseded`, after the rename, so that a crash marks no current log. Tests: `test_run_does_not_recover_from_a_hard_linked_snapshot_without_a_stamp` and `test_run_does_not_recover_from_a_backup_with_the_newest_stamp`.
- **Test:** the `hard_links` cases of `test_run_does_not_recover_from_a_backup` and `test_recovery_mark_in_a_backup_is_ignored` in `tests/test_recover.py`.
