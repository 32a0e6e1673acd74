# `prune --data-dir '[cluster]'` deletes steps of `cluster`

**Found by** a model tester of the operator's tools. `[cluster]` was a copy of `cluster`. Pruning the copy deleted the
original's steps, and exited with 0. `verify --archive '[a,b]'` looked for a directory `a`.

**Cause.** CLI11 takes a value in brackets for a list if the option accepts several values. `series --name` turns that
off, but the options for lists of directories do not.

**Fix.** `add_common_checks` turns it off for every option of several values, so a new option cannot bring the fault back.

**Test.** `test_prune_of_a_name_in_brackets_leaves_the_other_directory`.
