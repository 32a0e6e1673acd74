# After a stop, `run` killed its nodes under a consumer that was reading

**Found by** a model tester of the clients: "cannot reach the cluster", 14 s after the stop of a run without an archive.

**Cause.** `run` gave its nodes 12 s to exit unless they were storing copies. It could not tell a hung node from one that waits for a client.

**Fix.** The status reply says whether a node has client sessions, which is one more field on the wire. While `run` waits, it asks every
3 s, and restarts the 12 s if a node that has seen the end has one. A silent client's session still expires after 10 s.

**Rejected.** Waiting without a limit. A hung node would keep `run` from exiting.

**Test.** `test_run_waits_for_a_reading_consumer_after_a_stop` fails without the fix.
