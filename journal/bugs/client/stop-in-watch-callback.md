# `stop_run` in the callback of a watch let the nodes exit

**Found by** a model tester of the clients, as a lead. Reproduced: the watch could not read the remaining steps.

**Cause.** `stop_run` ended the session that it shares with the watch.

**Fix.** It keeps a session that a watch is using, and sends the stop through that session's node.

**Test.** `test_watch_reads_all_steps_after_its_callback_stops_the_run`.
