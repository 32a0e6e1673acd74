# `verify` fails for good on the directory of a drained node

**Found by** a model tester of the operator's tools. After `drain`, one byte of a segment in the drained node's
directory was changed. `verify --data-dir` on the run failed, and advised repeating the run's command. That command
exited with 0, and `verify` failed as before. The same change in a member's directory was repaired.

**Cause.** `run` omits the directories that have the file `drained`, but `StoredCluster` reads them. So `verify` reports
damage that nothing repairs. By the code, it also counts copies there, which no node of the run reads.

**Fix.** None yet: the bug is open.

**Test.** `test_verify_passes_after_the_advised_repair_with_a_drained_directory`, which is expected to fail.
