# `series` and `Client::watch` repeated reductions across a change of jobs

**Found by** a model tester of the clients. With a killed job's directories and the archive, `series` printed 616 rows for 600 steps,
and `export` denied listed steps.

**Cause.** The next job had resumed from an earlier step with another `--commit-interval`, so one of its commits spanned the last commit
of the former job. Clients passed on all of its reductions.

**Fix.** Clients trim a commit to the steps after the last one that they have passed on. The reader of directories also splits a commit
at each archived step, as it does for two concurrent jobs.

**Test.** `test_clients_deliver_each_reduction_once`.
