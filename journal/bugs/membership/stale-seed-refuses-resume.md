# A seed that had missed a stop ended the nodes of the resume

- **Found by:** a model tester of membership, once. It was reproduced on 5 real processes.
- **Symptom:** The first seed still ran with the former job's options. The 4 nodes of a resume with other options exited with 1.
- **Cause:** A seed that had restarted was the root, and its settings ruled. The others did not join it, so it never learned of the stop. A seed that was still a member had the same effect on a resume with other libraries.
- **Fix:** A node with conflicting settings tells the root where its log has ended. A root whose log is older and has no outcome lowers its rank. A member that has missed the stored outcome refuses nobody. The stale node then exits, and names the difference.
- **Test:** `LifecycleTest.SeedsThatMissedAStopDoNotRefuseAResumeWithOtherOptions`.
- **A bug of the fix:** A model tester showed that the ended log of another run displaced the root too, which ended all healthy nodes. The run ids must now be equal. Test: `EndedLogOfAnotherRunDoesNotSupplyTheSettingsOfAResume`.
