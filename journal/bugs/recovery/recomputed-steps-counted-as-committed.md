# Faults in recomputed steps were ignored

- **Found by:** a model tester, on real processes.
- **Symptom:** A crashing task restarted the nodes forever, and the timeout of a long one never grew. Restarted nodes stayed out until the recomputation had ended. After two losses every call was announced, which made the steps 2 to 7 times slower.
- **Cause:** The incident log, the rejoin gate and the detector of fatal tasks all measured progress by the committed step, which is constant in a recomputation.
- **Fix:** `RunStatus` has the recomputed step, and the detector gets the engine's view. An incident from before the `Rewind` stays closed, or three old crashes would fail the run.
- **Cost:** None.
- **Test:** `test_crashing_task_fails_the_run`, `test_timeout_of_a_long_task_grows`, `IncidentLogTest.RecomputationOpensOnlyItsOwnIncidents`, `RejoinGate.OpensWhenARecomputationBeginsOrAdvances` and `RecomputationTest.LossesMakeOnlyTheNextStepsSuspect`.
