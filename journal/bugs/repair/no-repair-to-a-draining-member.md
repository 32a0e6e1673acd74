# After a node's death during a drain, saved steps keep 2 copies

**Found by** a model tester of the operator's tools. One of 4 nodes was being drained when another was killed. The 3
members went on committing, but `min_copies` was still 2 after 40 s, no warning named the cause, and `drain` waited
until the run was stopped. Without the drain, repair restored 3 copies within 3 s.

**Cause.** `plan_complete_copies` rates a draining member as `kUnwritable`, so a segment of the dead node and the two
that stay gets no target. Writers rate it as `kDraining`, and use it as a last resort. The drain cannot complete with 2
members that stay, and no command cancels it.

**Fix.** Repair uses a draining member as a last resort too. A segment that needs such a copy counts as unrepaired, so the
drain still waits for a third member that stays, and `drain` warns of that. It costs nothing otherwise.

**Test.** `test_repair_restores_three_copies_while_a_drain_cannot_complete`.
