# `watch --consumer` did not wait for the first contact

**Found by** a model tester of clients. It exited with 1 if the nodes started 3 s later.

**Cause.** The status query for the consumer's position threw at the first failure, before the loop that has the
timeout.

**Fix.** That query is repeated within the same limits: 10 s before the first contact, and `--timeout` after it.

**Test.** `test_consumer_waits_for_the_first_contact`.
