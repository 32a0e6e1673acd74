# `nudge stop` could not end a paused run

**Found by** a model tester of clients' records, and by one of membership. It failed after 30 s, archived nothing, and
stopped the run when the missing node returned.

**Cause.** The command only queued a log entry.

**Fix.** If the log is unavailable and the run is paused, the client tells every node that it reaches to exit, as
SIGTERM does. It reports an unknown outcome if enough other nodes may be running.

**Test.** `test_stop_ends_a_paused_run_and_archives_its_last_step`.
