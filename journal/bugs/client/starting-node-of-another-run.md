# `watch` read the steps of another run from a starting node

**Found by** a model tester.

**Symptom.** While its own run was down, `watch` printed the steps of an independent run with the same input and addresses, and then skipped its own.

**Cause.** A node served the commits of its disk before it joined, but its tag had no campaign id until then, and an unknown id matches any.

**Fix.** The tag has the campaign of the node's disk. It still has no run id, since the disk may be from an earlier job. A node that has lost its log
serves no commits to a client that knows its campaign.

**Tests.** `test_watch_ignores_starting_node_of_independent_run`.

**Cost.** None.
