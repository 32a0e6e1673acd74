# An I/O error from `stat` hid the newest archived step

**Found by** a model tester of the operator's tools. `verify --archive` passed with step 40 as the last, and a resume
started there instead of at step 55.

**Cause.** `list_files` omitted a file after any error.

**Fix.** It omits only entries that have vanished or are no regular files, and reports every other error.

**Test.** `test_stat_error_does_not_hide_archived_step`.
