# `verify` did not report a truncated commit file

**Found by** a model tester of storage. It reported all steps as intact with the file cut to 4 KiB on 2 of 3 nodes.

**Cause.** Only a wrong checksum counted as damage.

**Fix.** Every commit file but the last must reach the next file's base step. That also finds missing files.

**Test.** `test_verify_reports_a_damaged_commit_file_and_the_final_repair_restores_it`.
