# An evicted node was admitted again with its patches

**Found by** a model tester of execution. After an eviction and a change of coordinator within 2 s of the founding, the
run failed with "an initial patch is in no tile".

**Cause.** The new coordinator still had the node's first join request, and did not know of the eviction. The node had
missed the epoch without it, so it kept patches that others had taken over.

**Fix.** `Member` has the epoch of its admission, which survivors carry into a restarted log. A node restarts when its
own changes. Clearing the old requests would miss those in transit.

**Test.** `StaleIncarnationTest.NodeThatAnOldJoinRequestAdmitsAgainRestarts`.
