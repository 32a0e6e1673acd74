# A forwarder without the secret had a healthy node evicted

**Found by** a model tester of the transport. A listener on a dead seed's address forwarded each connection to a live
member and closed it after 50 ms. That cost about 70 epochs and 5 evictions in 20 s.

**Cause.** The coordinator's announcement to the dead seed opened as a second link to that member, and the failure of any
link closed all links to its peer. The forwarded link could also become the one that carries the members' messages, and
the acceptor kept any number of them open.

**Fix.** The Hello says whether the connector expected no particular node. Such a link never replaces another, carries no
messages between members by id, and fails alone. A node keeps 8 of them from one peer. Binding the dialled address into
the proof was rejected: a node does not know all of its names, such as those of tunnels.

**Cost.** One more connection from each voter to the first seed.

**Test.** `TcpNetwork.ForwarderOnAnotherAddressDoesNotAffectTheLinkToAPeer` and `ForwarderKeepsABoundedNumberOfLinksOpen`.
