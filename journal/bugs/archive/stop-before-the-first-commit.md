# A test stopped its run before the first commit

`test_archive_is_claimed_before_its_first_step` failed once in CI: `watch --archive` found no run. The test waits for `run.identity`,
which precedes the first commit, and then relied on a refused second `run` to take longer than step 1. A probe that ran 60 copies at once,
half of them without that second `run`, failed 59 of 120 times. The failures that I read had stopped at step 0, so nothing was lost.

The test now waits for a commit before it stops the run. Its assertions are unchanged.
