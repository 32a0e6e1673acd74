# A flapping node postponed the restart of the log

- **Found by:** a model tester of membership.
- **Symptom:** With one silent voter, the wait of 30 s never ended.
- **Cause:** Each return of a node began the waits for absent voters and for `--nodes` again.
- **Fix:** While the joiners have a quorum, only an arrival that raises their maximum count does so.
- **Test:** `RestartTest.FlappingNodeDoesNotPostponeARestartWithoutOneVoter`.
