# With slow syncs, old steps could not be exported, listed or read as a series

**Found by** a model tester of the clients, with over 10,000 commits and syncs of 1 to 3 s.

**Cause.** A node reads closed commit files behind its syncs, and the client gave each node 1.5 s.

**Fix.** If the node then answers a status request, the client repeats its request with a timeout of 30 s. A silent node now costs 3 s.

**Open.** Requests for records also wait behind syncs, and can exceed their timeout of 10 s. No fix has been attempted.
`test_export_waits_for_records_behind_slow_syncs` is expected to fail.

**Test.** `test_series_waits_for_commits_behind_slow_syncs`.
