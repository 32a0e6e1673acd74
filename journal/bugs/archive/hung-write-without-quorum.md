# After a stop without a quorum, a hung archive write had no timeout

- **Found by:** a model tester of recent fixes, with an archive whose writes hung while its reads answered.
- **Symptom:** With `--wall-time 30`, a node was still running at 120 s, and had not named the archive.
- **Cause:** Only the probe before each attempt had a timeout, and it writes nothing.
- **Fix:** The attempt runs on a thread and reports its progress. After 5 s without any, `unarchived.step` is written. The command fails
  once both the operation's timeout and the time for retries are over.
- **Rejected:** A timeout for the whole attempt would end a slow one that would succeed. Writing `unarchived.step` first would let a local
  disk whose writes hang keep its records from the archive.
- **Test:** `test_hung_write_without_quorum_fails_at_the_wall_time` failed without the fix.
