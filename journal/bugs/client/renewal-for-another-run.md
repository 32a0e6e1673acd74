# The `watch` of a paused run kept the nodes of another run from exiting

**Found by** a model tester of the fixes to the clients.

**Cause.** Renewals named no run, and went to a dead member's address, which the other run had taken.

**Fix.** A renewal has the run tag, and nodes of other runs ignore it.

**Test.** `test_watch_renews_no_session_of_another_run`.
