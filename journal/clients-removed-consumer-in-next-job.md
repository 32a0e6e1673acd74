# A running `watch` registered its removed consumer again in the next job

**Found by** a model fixer, from a lead: `status` of the next job listed the consumer.

**Cause.** Only the former job's log had the removal.

**Fix.** The reply to a position tells the watch of the removal. It then sends positions only while the status lists its consumer.
A watch that sends no position between the removal and the end of that job does not learn of it.

**Test.** `test_removed_consumer_is_not_registered_in_the_next_job`.
