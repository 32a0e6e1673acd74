# A run of 4 nodes needs `recover` after the loss of 2

- **Found by:** a model tester, on real processes.
- **Symptom:** The run stays paused although 2 empty replacements have joined, and every record has a copy.
- **Cause:** A restart of the log needs a majority of the voters.
- **Open.** The 2 survivors do have every acknowledged commit, since a commit needs 3 of the 4. But they cannot tell their case from a partition in which the other 2 live and have also met new nodes. Both halves would restart the log, and fork the run. A tie-breaking voter would save only the half of the cases in which it survives. That the replacements have the old addresses proves nothing, because addresses must not affect safety. No fix was built.
- **Test:** `RestartTest.FourNodesContinueAfterTwoAreReplaced`, expected to fail.
