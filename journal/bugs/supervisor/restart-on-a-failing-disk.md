# One disk error during a restart ended an evicted node

**Found by** a model auditor, with a disk that failed 10% of its operations for some seconds.

**Cause.** The wait for a writable directory checks two operations. The start then locks the directory, syncs every file and reads the log, and any error there exited with 1.

**Fix.** A node that has been a member repeats a failed start 10 times, a second apart. A first start still fails at once, since its error is probably in the command.

**Test.** `test_evicted_node_repeats_a_restart_that_its_disk_has_failed`.
