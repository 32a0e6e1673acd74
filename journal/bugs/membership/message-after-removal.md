# A removed member got a message after a lost one

**Found by** a model developer, with `fault_campaign --late-nodes`: in one of 850 seeds, a node aborted on the check that the balancer's
decisions arrive in order. It was not shown on real processes.

**Cause.** A node closes its link to a removed member, which may lose messages. If fewer than 3 members remain, no view follows, so the node stays in
the epoch, and its next message opened a new link. The removed member then saw a gap. A decision used to wait for the survey of every
member but a degraded leaf. It does not wait for a late leaf either, which made this likelier.

**Fix.** The removal blocks the epoch's further messages to that member, as a link failure does. It costs nothing.

**Test.** `RemovedMemberTest.GetsNoFurtherMessageOfItsLastEpoch`.
