# Nodes deleted acknowledged steps after `recover` on an old log

**Found by** a model developer, by reading `ReplicaStore::is_orphaned`, and then repeated on real nodes.

**Symptom.** One directory had the log of step 4. The two others had lost `control.log`, but had the segments and commit files up to step 9. After `recover`, each node deleted the
segments of the steps 5 to 9 in its first epoch. A stop before they were computed again left them on no disk.

**Cause.** A segment with only steps after the log's last commit counted as a failed attempt. That is true only of a log that was restarted with a quorum.

| option | verdict |
|---|---|
| Keep all such segments after a forced restart, for good | Killed resumes would fill the disks again. |
| Keep those beyond the window of computation | The lag of a node that is no voter can be within the window. |
| A file with the highest step at the forced restart | The log may be replaced before that file is written. |
| **Chosen:** after a forced restart, a segment is a failed attempt only if the disk's own log has its writer as a member since then | No new file, and it holds across later resumes. |

The high bits of a generation now count the forced restarts. That needs no new field in the log or on the wire, and earlier generations count as none.

**Cost.** After `recover`, the records of the attempt that was under way stay until retention drops their steps. So do duplicates of the steps that are computed again.

**Tests.** `test_steps_after_a_recovered_log_stay_readable` and `test_segments_after_a_recovered_log_outlast_later_resumes` failed without the fix.
