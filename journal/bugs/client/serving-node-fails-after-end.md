# After the final step, one failed node made all others exit under a reading client

**Found by** a model tester of the clients. A reader with a backlog got 7 of 120 steps.

**Cause.** Only the polled node had the reader's session. The others waited for that node, and exited when its link failed.

**Fix.** The client also renews its session at 3 members, in different failure domains if possible, and keeps those sessions when it
polls another node. All nodes wait for each of them. That costs up to 6 more messages a second for each reader, and up to 3 more
links for each node at the end.

**Rejected.** A delay after the link failure would need the client to notice a silent node, and the log to announce the next one.
The log may have no quorum after the end.

**Test.** `test_nodes_wait_for_reader_after_its_node_fails`, with a killed and a frozen node.
