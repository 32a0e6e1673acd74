# Restarted nodes forgot a task that gets nodes killed

- **Found by:** a model tester, on real processes.
- **Symptom:** Under `--restart`, such a task caused 12 kills on 5 nodes, without its delays.
- **Cause:** Each process ignored the incidents before its own first epoch, and as the root it erased them.
- **Fix:** The log has the first epoch of the invocation, so every node that joins later counts the same incidents. A new incarnation waits the whole delay, since it does not know when the last loss was.
- **Cost:** One control variable.
- **Test:** `IncidentLogTest.FirstEpochIsThatOfTheInvocation`.

The tester's script later failed in its set-up, in 3 of 3 runs: it asks the first node whose watchdog lives for the status, and that node was waiting to rejoin, as documented, without a listening port.
The run meanwhile retried the task after ever longer delays. A [probe](../../suspect-calls.md#probes) failed the run after the first delay and 4 or 5 kills, but was removed. The expected failure is
`test_task_that_causes_sigkill_fails_the_run_although_its_nodes_restart`.

The fifth kill was that of a restarted heir, which runs the task before the incident is in its log. Holding all calls of a new member until then was tried, and removed:
`CommitsContinueWhileANodeRestartsEverySecond` then saw seconds without a commit.
