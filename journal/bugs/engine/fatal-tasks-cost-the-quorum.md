# Fatal tasks of several patches cost the quorum

- **Found by:** a model tester, on real processes.
- **Symptom:** Tasks of 4 patches that raise SIGKILL ended 8 of 16 nodes, among them 3 or 4 of the 5 voters. The run then stays paused. No step is lost.
- **Cause:** The owners end together, and their heirs run the tasks before the log has replaced the first voters.
- **Open.** Sparing the voters as heirs would slow every replay on a small cluster, and the voters' replacements would still be heirs. It also cannot help if the owners themselves include 3 voters, which 4 random nodes of 16 do in 6% of the cases. No fix was built.
- **Test:** `FatalTask.TasksOfSeveralPatchesLeaveAQuorumOfVoters`, expected to fail.
