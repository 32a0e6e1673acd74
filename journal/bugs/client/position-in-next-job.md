# A consumer that followed a campaign let the next job fill its disks

**Found by** a model tester of the client fixes. The job paused while the watch waited for a later step.

**Cause.** The next job limits a position to the step from which it resumes. The watch took its position for logged, and sent nothing.

**Fix.** It sends the position again when the run id changes.

**Test.** `test_idle_consumer_sends_its_position_to_the_next_job`.
