# A remote `watch` missed the stop of a paused run

**Found by** a model tester of the clients. The watch exited with 1 at its timeout.

**Cause.** Paused nodes cannot log a stop, and exited without telling their clients.

**Fix.** A paused node that has a coordinator when `stop` reaches it says so in its replies to polls. A watch that has seen this and has read
all acknowledged steps ends when the nodes are gone. Without a coordinator a majority may continue the run, so the watch still waits.

**Test.** `test_remote_watch_ends_with_the_stop_of_a_paused_run`.
