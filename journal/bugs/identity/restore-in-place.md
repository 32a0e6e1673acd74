# A backup that was restored in place counted as an original

- **Found by:** a model tester's reading of the docs, as a lead. It was reproduced: `run` continued from the backup's step.
- **Symptom:** An overwritten `control.log` could complete a quorum, or restart the log from an old step.
- **Cause:** Only the birth time identified a copy. An overwritten file keeps it, and some file systems have none.
- **Fix:** `DirectoryStamp` records the birth and modification times of an anchor file that it renews, the directory's inode and a log position. Overwritten logs form a class of their own in a quorum, so a `chmod` does not let an original add to a copy. The first version used the change time, and a model tester of storage showed that one `cp -al` then made a healthy log count as lost. The change time now applies only without birth times. Cost: a node writes 2 small files every 10 s. The rollback of a snapshot restores the metadata too, so it stays undetectable. No file system without birth times was tested.
- **Test:** `test_run_does_not_recover_from_a_backup` in `tests/test_recover.py`, with 4 kinds of restore in place, and `test_hard_linked_snapshot_leaves_the_log_an_original`.

## What no protocol can do

One case remains: a backup with the newest stamp, at most 10 s old, is copied over directory C with its modification times, and the
disks A and B are lost. An acknowledged commit is on every voter, so with one intact voter left the newer log wins. The case needs all 3
to be destroyed, and the guarantee is for 2.

The last steps are then on no disk, so nothing can bring them back. The only question is whether `run` can notice. Compare two histories:

1. All nodes are killed at step s, and A and B are lost. C has every acknowledged step, and `run` continues from it.
2. The run goes on to step s + 30, all nodes are killed, A and B are lost, and C is put back to its state at step s.

If a snapshot of the volume puts C back, the two histories end with the same bytes and the same metadata. Any rule that continues in the
first continues in the second. If `cp -a` puts it back, only change times differ. But `chmod`, `chown` or a `cp -al` snapshot that was
deleted again give the first history those change times too, so they prove nothing either.

| option | result |
|---|---|
| Trust change times. | The first version did. A healthy cluster paused after one `cp -al` and 2 losses. |
| Require change time = modification time on the last commit file. | Not built. A rename breaks the equality on ext4, and I could not test it on Lustre or NFS, where different servers keep the two times. It would pause healthy restarts to catch a third fault, and still miss a snapshot. |
| Never continue from one directory. | It gives up the automatic recovery from 2 losses, and `recover` would then continue from the same step. |

So the case is an assumption in the guarantees. The steps are computed again with the same digests, which
`test_steps_that_three_faults_destroyed_get_the_same_digests` checks.
