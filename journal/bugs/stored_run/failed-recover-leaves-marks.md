# A refused `recover` left its marks, and a later resume forked the run

**Found by** a model tester of the operator's tools. Of 7 nodes, 3 had died. `recover` on all 7 directories exited with 1, as the fourth
was in use. At the next resume those 3 nodes started first and ran from step 72, although step 428 was acknowledged.

**Cause.** The command checked and marked one directory at a time.

**Fix.** It checks the lock, the write access and the label of every directory first. After a later error, also one of stdout, it removes
the marks from the directories that it has reached, including those of an earlier `recover`. If a mark stays, it names the directory and exits with 75.

**Limit.** A `recover` that is killed leaves the marks that it has written.

**Test.** All 4 cases of `test_failed_recover_leaves_no_mark` fail without the fix. Exit code 75 has no test.
