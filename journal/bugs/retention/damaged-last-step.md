# `run` exited with 0 although the archive's last step was damaged

**Found by** a model tester of the operator's tools. The command of a finished run was repeated on empty disks after the
last step's parts had been truncated.

**Cause.** A resume from the archive starts with a released step, and nothing checked released steps at the end.

**Fix.** After the final step, `run` checks the manifest and part sizes of every kept step, and all bytes of a last step
that was released before. It exits with 1 and names the lost steps. Tests that expected exit code 0 with a lost kept
step contradicted that promise, and now expect this error.

**Test.** `test_finished_run_fails_on_damaged_archived_step`.
