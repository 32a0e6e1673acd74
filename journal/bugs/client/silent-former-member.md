# A silent former member added 1 to 2 s to every read

**Found by** a model tester of the clients. Long after the eviction of a frozen node, a consumer fell further and further behind.

**Cause.** A status query waited for all of its 8 addresses, or for 1 s. Clients keep the addresses of former members, since those may return.

**Fix.** The query ends once a current reply has come, and all asked members of its epoch have answered. That left 1 s for each read in Python, whose
subcommand flushed its request to the silent node at its exit. A client no longer waits for a link that has never opened.

**Rejected.** To move silent addresses to the end of the list: with 8 or fewer nodes, they would still be asked.

**Test.** `test_queries_do_not_wait_for_a_silent_former_member`.
