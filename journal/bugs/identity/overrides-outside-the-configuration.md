# A resume without the run's `--set` was accepted

**Found by** a model tester. A C program put the hash of its input file into its configuration, and read `--set rate=2` with `nudge_find_override`. A resume without the option
continued with the file's rate.

**Cause.** Overrides counted only if the program recorded them itself.

**Fix.** Each override is an entry of the run identity, unless the configuration has an entry of its key. Adding all of them was rejected: a value may move from `--set` to the
input file, an imported file may have another path on each node, and the stencil's step count may grow. The mesh library and the stencil therefore exclude the keys that they read.

**Cost.** A program that records a value under another name than its key must keep the `--set`, with the same text, for the whole run.

**Test.** `test_override_outside_the_configuration_is_part_of_the_run_identity`.
