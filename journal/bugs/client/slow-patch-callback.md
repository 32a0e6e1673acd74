# The nodes exited under a C++ watcher that was reading 4 patches a second

**Found by** a model tester of the clients, without a fault. The watcher got 100 of 400 patches.

**Cause.** The callback runs on the client's event loop, and got a whole window of 32 MiB in one handler. The session renewals waited for that loop, so the
nodes took the client for silent after 10 s.

**Fix.** `ClusterReader` returns to the loop after 200 ms of callbacks.

**Rejected.** Callbacks on the caller's thread: the loop would go on receiving, and hold a second window or large record in memory.

**Test.** `test_nodes_wait_for_a_watcher_that_is_slow_within_one_read_window`.
