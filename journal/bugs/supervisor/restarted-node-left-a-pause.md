# A restarted node exited after 90 s of a pause

- **Found by:** a model tester, on real processes.
- **Symptom:** A run of 3 nodes then stayed paused when its missing host returned.
- **Cause:** A process that was executed again cannot know whether the run has ended meanwhile, and assumed so after 90 s without a view.
- **Fix:** The time counts only while its tree has no coordinator, no surviving member, and the logs of under half of the voters.
- **Cost:** Two nodes of a run of 3 or 4 that were both down during a stop without a quorum keep waiting for the others.
- **Test:** `ShutdownTest.RestartedProcessWaitsWithAPausedMember` and `RestartedProcessThatFindsNoNodeExits`.
