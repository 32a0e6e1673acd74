# Fatal tasks of several patches cost the quorum

- **Found by:** a model tester, on real processes.
- **Symptom:** Tasks of 4 patches that raise SIGKILL ended 8 of 16 nodes, among them 3 or 4 of the 5 voters. The run then stays paused. No step is lost.
- **Cause:** The owners end together, and their heirs run the tasks before the log has replaced the first voters.
- **Fix:** After two recent losses, three voters inherit no patch and borrow no task (`VoterProtection`), and re-run steps are not lent. After four, the calls of a patch that has lost two owners are
  [probed](../../suspect-calls.md#probes), so a third wave of nodes survives. A killed probe is logged, because the losses may start a recomputation, whose restart forgets them.
- **Results,** for 60 simulated seeds with 16 nodes and 4 fatal patches:

  | change | named failure | no quorum | typical dead nodes |
  |---|---|---|---|
  | Voters are no heirs. | 14 | 30 | 14 |
  | They borrow nothing, and twice-lost patches are probed. | 31 | 15 | 12 |
  | Killed probes are logged, and re-runs are not lent. | 52 | 8 | 7 or 8 |

- **What remains:** In 7 of those 8 seeds only the 4 first owners died, and 3 of them were voters. Nothing can react before that. The eighth lost 14 nodes, and was not traced.
- **Cost:** After two losses, a replay has 3 fewer heirs on a cluster of up to about 130 nodes, and 3 nodes borrow nothing for 8 steps.
- **Test:** `FatalTask.TasksOfSeveralPatchesLeaveAQuorumOfVoters`, and the expected failure `TasksOfSeveralPatchesLeaveAQuorumWhicheverNodesOwnThem`.
