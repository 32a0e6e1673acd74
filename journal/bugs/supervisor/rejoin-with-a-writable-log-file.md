# A node did not wait for a read-only directory, and a stop during the wait gave exit code 1

**Found by** a model tester of [the wait for a writable directory](rejoin-with-an-unwritable-directory.md). Reproduced with mode 0500
on the directory of an evicted node, which exited with "the data directory is not writable".

**Cause.** The wait only opened `node.log`, but an incarnation also needs write access to the directory. A stop ended the wait, and
the next incarnation then failed, so the node also skipped its contribution to the archive.

**Fix.** The wait checks both. After a stop signal or the stop time of `--wall-time`, the node starts no incarnation. It ends like a
paused node: it archives from its disk and exits with 75.

**Rejected.** Creating a file as the probe. On a `tmpfs` without free blocks or inodes the node rejoins, and would have waited instead.

**Unchanged.** A node of `run` does not wait. Neither does one that executes itself again after a crash in application code, or whose
sync of the existing files fails.

**Tests.** Both tests of `tests/test_unwritable_directory.py` fail without the fix. The `--wall-time` case was run once, and has no test.
