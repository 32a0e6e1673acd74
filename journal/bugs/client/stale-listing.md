# `list-steps` and `series` gave a stale step through a node without a coordinator

**Found by** a model tester of the clients. With `--data-dir` of one live node that had lost its cluster, they printed
that node's old state without a warning.

**Cause.** The client refused the node's stale answer, and then read the same state from its directory.

**Fix.** While a directory is in use, the directories answer only if they include a majority of the voters. The client
also asks again if it could not reach the coordinator that a node has named, since the node may have been cut off just
before.

**Test.** `test_live_node_without_coordinator_gives_no_stale_listing`.
