# A running `watch` registered its removed consumer again in the next job

**Found by** a model fixer, from a lead: `status` of the next job listed the consumer.

**Cause.** Only the former job's log had the removal.

**Failed attempt.** The reply to a position told the watch of the removal. A watch that sent no position between the removal and the end of that job did not learn of it.

**Fix.** The archive keeps the tombstone, and the next job's log inherits it. A tombstone alone would also void the positions of a watch that registered the
name again, if that registration had not reached the archive, and retention would drop its steps. So each removal has an id, and a position names the removal
that preceded its watch.

**Cost.** One file of 28 bytes for each removed name, which older versions ignore. `CommandRequest` has one more field.

**Test.** `test_removed_consumer_is_not_registered_in_the_next_job`, `test_next_job_ignores_only_the_watches_from_before_a_removal`.
