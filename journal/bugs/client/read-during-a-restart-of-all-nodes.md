# A consumer's read fails while all nodes restart

**Found by** a model tester of the clients. All nodes were killed and started again while a Python consumer with addresses held a step.
`watch_steps` waits for the nodes, but `read_patches` of that step failed after 1 s with "cannot reach the cluster", which ends the loop.
Nothing is lost: a registered consumer gets the step again when it restarts.

**Cause.** Each method starts its own process, and `export` asks the nodes once. Only `watch` has a timeout for reconnecting.

**Fix.** None yet, and none was tried. If `export` waited, every read after the end of a run would take 600 s to fail. It would have to
wait exactly as long as the watch does, and the client cache does not tell it whether that watch still expects the nodes.

**Test.** `test_python_consumer_reads_its_step_while_all_nodes_restart`, which is expected to fail.
