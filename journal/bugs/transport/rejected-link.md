# A firewall REJECT on one link caused epochs and evictions

**Found by** a model tester, once: 45 epochs and 9 evictions in 48 s. The simulator reproduces it.

**Cause.** A second reset within 2 s counted as the death of the peer's process, and no other path was tried.

**Fix.** A second reset sends a path probe. If the peer answers, its messages are relayed. At first, any hop that the
same peer had reset too reported it as dead. So a node that started to reject several members at once was evicted. Now
only the hop at which the search ends does so. One search still missed the only path of a node that rejected 5 of 6
members, so the origin tries 4, on varied paths. Cost: a killed process is reported about 25 hops later.

**Test.** `ReroutingTest.HidesALinkThatAFirewallRejects`, `FailoverTest.RejectedOrStalledLinkCostsNoEpoch`,
`NodeThatRejectsSeveralMembersAtOnceCostsNoEpoch` and `FlappingLinkCostsNoEpoch`. A stall of 20 s on a flapping link, also seen once, was not reproduced. The
[link probe](stalled-proxy.md) now bounds any stall of an open link.

On 7 real processes, `nft` rejected three of the coordinator's links in turn: by ICMP, by TCP reset, and flapping. No run
had a new epoch.

**Replaced test.** `SecondLinkResetStartsAnEpochWithTheSameMembers` required the epoch that the promise excludes. Its
successor has the same assertions and deadlines, for two resets that lose a message.
