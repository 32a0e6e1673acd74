# A copy that was resumed with its own `--archive` exited with 1

**Found by** a model tester of storage. All steps were computed and archived, but `run` then named the steps that the
original had released to its archive.

**Cause.** The check of [deletion-12](damaged-last-step.md) required every kept step in the current
directory.

**Fix.** The log records the last released step when `--archive` changes. Steps up to it are not required if the new
directory was empty. A moved archive, or an emptied one at the same path, must still have them.

**Test.** `test_copy_finishes_with_its_own_archive` and `test_moved_archive_must_have_its_earlier_steps`.
