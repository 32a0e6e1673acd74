# Messages were delivered after a lost one

**Found by** a model tester of the transport. A degraded node aborted in `Balancer` after its link to the root was reset
for 0.3 s: it got decision k + 1 without decision k.

**Cause.** At a reported link failure the sender drops its retained messages, and the receiver skips the gap. Later
messages of the same epoch arrived before the next epoch began. An overflow of the deferred messages left the same kind
of gap.

**Fix.** After a link failure, `Messenger` drops the epoch-scoped messages to that member, held ones included, until the
next epoch. They count as in transit, so the deadlock detector blames nobody. After an overflow it drops those from each
sender that lost one. Blocking the stream in `PeerStream` would also block Raft and the probes, which start the next
epoch.

**Test.** `MessengerTest.NoMessageOfTheEpochFollowsALinkFailure` and
`MessengerTest.ReportsAnOverflowOfDeferredMessagesAsALinkFailureInTheirEpoch`.
