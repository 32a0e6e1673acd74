# With slow syncs, old steps could not be exported, listed or read as a series

**Found by** a model tester of the clients, with over 10,000 commits and syncs of 1 to 3 s.

**Cause.** A node reads closed commit files behind its syncs, and the client gave each node 1.5 s.

**Fix.** If the node then answers a status request, the client repeats its request with a timeout of 30 s. A silent node now costs 3 s.

Requests for records also wait behind syncs, and exceeded their timeout of 10 s. If the other copies, the directories and the archive
fail too, and a node that timed out answers a status request, the read continues with a timeout of 30 s and then 90 s.

**Cost.** If all holders' disks hang, a read fails only after a pass at 90 s without a record.

**Tests.** `test_series_waits_for_commits_behind_slow_syncs`, `test_export_waits_for_records_behind_slow_syncs`.
