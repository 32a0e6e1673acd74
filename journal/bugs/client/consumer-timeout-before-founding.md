# Before the founding, a consumer counted `--timeout` from its start

**Found by** a model tester of recent fixes. After 13 s of contact, a restart of 2 s ended a `watch --consumer --timeout 10`.

**Cause and fix.** The retry used the start time. It now uses the time of the last reply.

**Test.** `test_consumer_counts_its_timeout_from_the_last_contact`.
