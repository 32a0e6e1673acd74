# A disk that hung shortly before the end still counted as a copy

**Found by** a model tester of storage. The run finished without a word about the copies, and did not restore them.

**Cause.** A disk counts as stalled after 15 s, and the nodes had exited by then.

**Fix.** After the final commit, the root has every member probe its disk. If all answer, it logs that, and the nodes exit.
Otherwise it waits for the stall, which the audit warns of, and for the repair. A stop still waits for no repair, because it may
have a deadline. The node whose writes do not finish now says that its copies may be missing, and a resume restores them.

**Cost.** One synced write per node and one log entry at the end of a finished run. If the quorum is lost in that moment, the
remaining nodes wait 30 s, and warn.

**Tests.** `DiskFault.DiskThatHangsJustBeforeTheFinalCommitIsRepairedBeforeTheExit` and `tests/test_hung_disk.py`.
