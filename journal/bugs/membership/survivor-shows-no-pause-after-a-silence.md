# One of two survivors shows no pause just after they reach each other again

**Found by** a model developer, with seed 210040 of `fault_campaign --late-nodes --stalls`. Two of 7 nodes are left, one of
them the coordinator, and cannot reach each other for 20 s. Just after they can again, the other one does not show
`paused`. Nothing is committed meanwhile. Real nodes were not tried.

**Cause.** `can_end_pause` accepted any route to a coordinator of the same term. A node adopts a route from an advertisement at once, and a partition can delay that
message until its sender has long stepped down. The node then showed `looking for the coordinator` until its new parent answered.

**Fix.** A route ends a pause only once the parent has answered a recent subscription. That delays the end of a pause by one round trip.

**Tests.** `PauseStatusTest.DelayedRouteToAFormerCoordinatorEndsNoPause` sends such an advertisement, and failed without the fix. 60 seeds of a plain partition did not
produce one. The fix changes the course of seed 210040, so it was also run with the fix enabled only in the last epoch: the same events then passed.
