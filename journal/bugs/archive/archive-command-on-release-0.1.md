# `archive` made the archive of a run of release 0.1 unresumable

**Found by** a model tester of the operator's tools. After all nodes of a 0.1 run were killed, `archive` exited with 0. Release 0.1
then refused to resume from that archive on empty disks: "step-0000000032.manifest is unreadable: it has format version 2". A resume
from the data directories finished, but 0.1's `watch` and `verify` of the archive still failed at that step. Without the command, the
resume on empty disks finished.

**Cause.** The command writes the current formats, and only the run's own build can resume a run. `prune` had the
[same bug](../retention/compacted-release-segments.md).

**Fix.** `archive` refuses a directory whose `control.log` has format version 1, before it writes anything. `--check` still answers.
Writing the former formats was rejected: it would keep encoders for this case alone, and 0.1's job script never calls the command.

**Test.** `test_run_of_release_0_1_is_refused_and_unchanged`.
