# `get_status()` kept the nodes of a finished run from exiting

**Found by** a model tester of the fixes to the clients.

**Cause.** Reading progress was the modification time of the client cache, which every subcommand rewrites.

**Fix.** Progress has a file of its own.

**Test.** `test_status_calls_renew_no_session`.
