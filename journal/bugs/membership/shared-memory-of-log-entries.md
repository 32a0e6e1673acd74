# Log entries pinned the shared memory of local links

**Found by** a model tester of the control log. With 7 nodes on one host and 3 MiB of reductions per commit, the coordinator took 323 to 351 MiB, against a bound of 121.

**Cause.** Receivers kept slices of the entries, which spread each link's use over its whole arena. The coordinator maps all those arenas.

**Fix.** Reductions and log entries [bypass the shared memory](../engine/reduction-memory.md). The tester's case peaks at 88 and 89 MiB in two runs.

**Test.** `test_large_sums_do_not_accumulate_while_one_node_lags`.
