# Restarted nodes forgot a task that gets nodes killed

- **Found by:** a model tester, on real processes.
- **Symptom:** Under `--restart`, such a task caused 12 kills on 5 nodes, without its delays.
- **Cause:** Each process ignored the incidents before its own first epoch, and as the root it erased them.
- **Fix:** The log has the first epoch of the invocation, so every node that joins later counts the same incidents. A new incarnation waits the whole delay, since it does not know when the last loss was.
- **Cost:** One control variable.
- **Test:** `IncidentLogTest.FirstEpochIsThatOfTheInvocation`.
