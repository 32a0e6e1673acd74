# `read_step` called an intact step incomplete under a low descriptor limit

**Found by** a model tester of the clients. With 64 nodes and a soft limit of 24, 48 nodes "did not answer". `export`
passed.

**Cause.** A read connects to every member, and only the command line raised the soft limit.

**Fix.** Every client connection raises it. The number of links is still not bounded, so the hard limit must exceed the
node count. The error now starts with the nodes that did not answer.

**Test.** `test_library_raises_its_descriptor_limit`. The hard limit is an expected failure:
`test_library_reads_from_more_nodes_than_its_hard_descriptor_limit`.
