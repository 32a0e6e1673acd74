# A firewall REJECT on one link caused epochs and evictions

**Found by** a model tester, once: 45 epochs and 9 evictions in 48 s. The simulator reproduces it.

**Cause.** A second reset within 2 s counted as the death of the peer's process, and no other path was tried.

**Fix.** A second reset sends a path probe. If the peer answers, its messages are relayed. A hop that the same peer has
reset too, and that has no path, says so. That reports a killed process one round trip later than before. A peer that
starts to reject several members at the same moment can still be taken for dead, which
`FailoverTest.NodeThatRejectsSeveralMembersAtOnceCostsNoEpoch` shows as an expected failure.

**Test.** `ReroutingTest.HidesALinkThatAFirewallRejects`, `FailoverTest.RejectedOrStalledLinkCostsNoEpoch` and
`FlappingLinkCostsNoEpoch`. A stall of 20 s on a flapping link, also seen once, was not reproduced. The
[link probe](cluster-5-stalled-proxy.md) now bounds any stall of an open link.

On 7 real processes, `nft` rejected three of the coordinator's links in turn: by ICMP, by TCP reset, and flapping. No run
had a new epoch.

**Replaced test.** `SecondLinkResetStartsAnEpochWithTheSameMembers` required the epoch that the promise excludes. Its
successor has the same assertions and deadlines, for two resets that lose a message.
