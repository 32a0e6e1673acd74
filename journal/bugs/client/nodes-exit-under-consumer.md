# At the end of a run, a consumer that was still reading lost the cluster

**Found by** a model tester of the clients, and one of clients' records. A consumer with a backlog got 204 of 300 steps.
On 6 nodes, its reads reported intact steps as incomplete.

**Cause.** Only a poll renewed the session, and one poll returns up to 4,096 commits. Only the polled node waited, and
the others exited with the records.

**Fix.** The client renews its session whenever it passes on a step or a patch, and keeps polling the same node. That
node names itself in a control variable, and the other nodes ask it before they exit. A stuck client still expires after
10 s, and `--wall-time` bounds the wait.

**Test.** `test_all_nodes_wait_for_consumer_with_backlog`.
