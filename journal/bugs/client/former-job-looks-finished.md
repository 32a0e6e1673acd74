# A client reports a resumed run as finished

**Found by** a model tester, on real processes.

**Symptom.** A Python client had the addresses of a job that stopped at step 5. A second job on other addresses was at step 30. The client reported
`finished` at step 5, and its series and its watch ended there without an error. Before it [used the archive](archive-after-the-nodes-exit.md), it failed
with "cannot reach the cluster".

**Cause.** `Cluster::use_ended_archive` accepts any archived end after the step that the client has seen. A stop is such an end, and the archive shows it
until the resumed run has archived its next step.

**Fix.** A stop counts only for a watch that had contact with the stopped nodes. Other queries use the archive only if the run has reached its final step, and otherwise fail as before. A run that is
then extended with a larger `--steps` has the same fault as [`status --archive`](../archive/outcome-of-former-invocation.md), whose fix would end both.

**Test.** `test_client_does_not_report_a_resumed_run_as_finished`.
