# A suspended `watch` exited although every node answered

**Found by** a model tester of the clients. After SIGSTOP and SIGCONT that lasted longer than `--timeout`, 23 of 36
watches failed with "cannot reach the cluster".

**Cause.** The pending poll expired before the event loop had read its reply, and the last contact was from before the
suspension.

**Fix.** Before it gives up, `watch` asks all known nodes once more, and continues if one answers.

**Test.** `test_watch_continues_after_suspension_beyond_its_timeout`.
