# Fatal tasks of several patches cost the quorum

- **Found by:** a model tester, on real processes.
- **Symptom:** Tasks of 4 patches that raise SIGKILL ended 8 of 16 nodes, among them 3 or 4 of the 5 voters. The run then stays paused. No step is lost.
- **Cause:** The owners end together, and their heirs run the tasks before the log has replaced the first voters.
- **Partial fix:** After two recent losses, three voters inherit no patch and borrow no task (`VoterProtection`), and re-run steps are not lent.
  [Probes](../../suspect-calls.md#probes) also let a third wave of nodes survive, but [were removed](probe-moves-file-offsets.md).
- **Results,** for 60 simulated seeds with 16 nodes and 4 fatal patches:

  | change | named failure | no quorum | typical dead nodes |
  |---|---|---|---|
  | Voters are no heirs. | 14 | 30 | 14 |
  | They borrow nothing, and twice-lost patches are probed. | 31 | 15 | 12 |
  | Killed probes are logged, and re-runs are not lent. | 52 | 8 | 7 or 8 |
  | The same without probes, as now. | 10 | 21 | 13 |
  | None of these changes. | 9 | 36 | 12 |

- **What remains:** Most runs still pause instead of failing. Even with probes, in 7 seeds the 4 first owners included 3 voters, and nothing can react before that.
- **Cost:** After two losses, a replay has 3 fewer heirs on a cluster of up to about 130 nodes, and 3 nodes borrow nothing for 8 steps.
- **Test:** The expected failures `FatalTask.TasksOfSeveralPatchesFailTheRun` and `TasksOfSeveralPatchesLeaveAQuorumWhicheverNodesOwnThem`.
