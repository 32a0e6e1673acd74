# At the end of a run, the nodes exited under a Python consumer that got 4 patches a second

**Found by** a model tester of the clients. One step took over 10 s to read, and the consumer got 1 of 3 steps.

**Cause.** The `watch` process had the session and was blocked on stdin. The patches came from an `export` process without a session.

**Fix.** The package sets the modification time of a file beside the client cache for each patch that it yields, and `export` does so too. While
`watch` awaits an acknowledgement, it renews its session whenever that time has changed. A stuck consumer still expires.

**Rejected.** A session for `export` would end with that process, while the last patches are still in the pipe.

**Test.** `test_nodes_wait_for_python_consumer_within_one_step`.
