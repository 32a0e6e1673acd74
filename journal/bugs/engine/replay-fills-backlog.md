# A recovery replayed messages into the backlog without a limit

**Found by** CI under load: a node took 140 MiB in `test_memory_stays_bounded_if_spill_files_cannot_be_written`. A model
tester saw 104 MiB once in 17 runs of `test_memory_stays_bounded_in_a_recovery_from_spilled_messages`. Both allow 100.

**Cause.** A recipient limits the replayed bytes that no task has used. The backlog copies a message, which counted as
a use, so the limit had no effect. In the first failure, a restarted node spilled again on its failed disk, where a
backlog stays in memory. Attempts to force that placement with real processes failed; a unit test shows the missing limit.
Also, freed buffers stayed in the arenas of several threads: about 10 MiB.

**Fix.** An offer waits while the backlog exceeds an eighth of the resident limit. A stall raises that limit by half, like
the other. That alone left peaks of 78 to 95 MiB, against 82 to 95. So a disk thread that reads spill files now also
calls `malloc_trim`, at most every 50 ms and for 1% of its time. Both tests are unchanged.

**Failed measurement.** Ten parallel runs reached 290 to 580 MiB. Together they had used half of the free disk space.

**Cost.** A program that needs a large backlog waits 0.25 s for each increase. Reading spill files causes more page
faults. Neither was timed.

**Tests.** `FillsTheBacklogOnlyIfTheRecipientStalls`. The release of memory has no test of its own.
