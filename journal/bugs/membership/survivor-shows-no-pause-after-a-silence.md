# One of two survivors shows no pause just after they reach each other again

**Found by** a model developer, with seed 210040 of `fault_campaign --late-nodes --stalls`. Two of 7 nodes are left, one of
them the coordinator, and cannot reach each other for 20 s. Just after they can again, the other one does not show
`paused`. Nothing is committed meanwhile. Real nodes were not tried.

**Cause.** Not confirmed. `can_end_pause` accepts any route to a coordinator of the same term, so the pause probably ends
until that coordinator's next announcement.

**Open.** No fix was tried.

**Test.** `test_node_shows_the_pause_just_after_it_reaches_the_other_survivor`, an expected failure.
