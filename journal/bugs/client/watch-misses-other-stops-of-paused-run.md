# A remote `watch` misses the end of a paused run that a signal or a time limit stops

**Found by** a model tester of the clients. One of 3 nodes was killed, and SIGTERM, `--max-pause` or `--wall-time` then
stopped the run. `watch --connect` had all steps, but waited for its timeout, by default 600 s, and exited with 1. After
`stop`, or with `--data-dir`, it exits with 0.

**Cause.** The [earlier fix](watch-of-paused-stop.md) sets `is_run_stopping_` only for the command `kExitNode`, and the
client recognizes only the reason of a client's stop.

**Fix.** A paused node with a coordinator puts the reason of any stop into its replies to polls. A client forgets that if other nodes still answer 10 s later, as after a signal to
one node.

**A race in that fix** failed the second test once. The client changes its node after each empty reply. A poll that arrived
just after the announcement was held for 0.5 s, which is as long as the node still lived. Such a poll is now held for 50 ms.
With 6 clients at random phases, 6 of 48 runs failed before, and none after.

**Cost.** A node exits 0.5 s later at `--max-pause`, so that its clients get the reply. The reply has one more field.

**Tests.** `test_remote_watch_ends_when_a_signal_stops_a_paused_run` and `test_remote_watch_ends_when_a_paused_run_reaches_max_pause`.
`ClientExitTest.PollAfterTheAnnouncementOfAStopIsAnsweredBeforeTheExit` shows the race in the simulator, and fails if the poll is held for 0.5 s.

**With `--data-dir`,** a model developer later found, the watch still waited for its timeout after `--max-pause`. Those nodes log no end, and the client used their announcement only
without directories. It now does so once no process uses the directories. `test_local_watch_ends_when_a_paused_run_reaches_max_pause` has the case that failed.
