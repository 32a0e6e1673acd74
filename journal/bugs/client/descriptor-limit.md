# `read_step` called an intact step incomplete under a low descriptor limit

**Found by** a model tester of the clients. With 64 nodes and a soft limit of 24, 48 nodes "did not answer". `export`
passed. With a hard limit below the node count, every client failed.

**Cause.** A read connected to every member at once, and a client never closed a link. Only the command line raised the soft limit.
`trace`, the dashboard and the commands that go to all nodes had the same mistake.

**Fix.** Every client connection raises the soft limit. Its `LinkPool` uses at most half of the free descriptors, and closes the least recently
used idle link for a new one. Listings and reads wait for a link, and calls to all nodes go in batches. The link of a session stays open.

**Cost.** Beyond the pool's capacity, each read connects again, and a call's timeout applies to each batch.

**Tests.** `test_library_raises_its_descriptor_limit`, `test_library_reads_from_more_nodes_than_its_hard_descriptor_limit` and
`test_commands_reach_more_nodes_than_their_hard_descriptor_limit`.
