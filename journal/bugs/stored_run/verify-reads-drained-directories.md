# `verify` fails for good on the directory of a drained node

**Found by** a model tester of the operator's tools. After `drain`, one byte of a segment in the drained node's
directory was changed. `verify --data-dir` on the run failed, and advised repeating the run's command. That command
exited with 0, and `verify` failed as before. The same change in a member's directory was repaired.

**Cause.** `run` omits the directories that have the file `drained`, but `StoredCluster` reads them. So `verify` reports
damage that nothing repairs. By the code, it also counts copies there, which no node of the run reads.

**Fix.** Corruption in a drained directory counts only if the other directories have fewer than 3 intact copies of the
step. Its intact copies still count, since an offline reader can use them. A step with a corrupt copy is read twice.

**Test.** `test_verify_passes_after_the_advised_repair_with_a_drained_directory`.
