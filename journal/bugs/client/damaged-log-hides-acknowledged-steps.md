# After a crash, one damaged disk hid acknowledged steps from offline readers

**Found by** a model tester, in a review of [the fix that omits commits of 2 logs](stopped-run-prints-a-step-of-two-logs.md), which caused it.

**Symptom.** All 3 nodes are killed after `run` has printed step 34, and one `control.log` loses its last 20 bytes. Offline `status` and `watch` end at step 33.
With one directory rolled back in place, they ended 10 steps early. A resume kept the steps.

**Cause.** Such a log counted as proof that the later commits were never acknowledged. The sync marks lag by one append, so the loss of the last entry looks like an interrupted append.
The commit histories, which would reveal it, lag by up to 1.5 s.

**Fix.** A log that ends with an unreadable record proves nothing. Nor do the logs if the newest commit's records are on fewer disks than they were synced on, which reveals a rollback.
That is checked only with 3 or 4 voters: an acknowledged commit is in every voter's log, so with 5 it is still in 3 after any 2 rollbacks.

**Cost.** Before a reader omits a commit of 3 or 4 voters, it scans the segments once, as `status` does. Readers that deliver no step no longer look for commits to omit.
After a power loss that tears an append, a reader may deliver that commit although it was never acknowledged.

**Tests.** `test_truncated_log_hides_no_step` and `test_rolled_back_disk_hides_no_step` failed without the fix.

## Open: a log that is rolled back without a trace

If only `control.log` is replaced in place by an older version, or the snapshot of the disk already has the newest commit's records, the files equal those of a node that died before it synced that commit.
No reader can tell the two apart, unless each acknowledgement is synced before it is delivered, which would add a sync to every commit. Undoing the former fix would instead deliver a step that the loss of 2 disks takes back.
An omitted step is not lost: `status` names the step of the resume, `export --step` reads it, and the resume delivers it.

`test_rolled_back_log_hides_no_step` is an expected failure.
