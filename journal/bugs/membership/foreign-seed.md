# A foreign listener on a dead seed's address made evicted nodes exit

**Found by** a model tester of the transport, and one of membership. Each eviction removed a live node for good, with
"authentication failed".

**Cause.** A node without the cluster's state exited on the first refusal of any seed, and every new incarnation starts
without that state.

**Fix.** A refusing seed counts as unreachable. A process that has never been a member exits once all other seeds refuse
it, or once most of them (at most 3) do and none has answered for 10 s.

**Test.** `test_evicted_node_rejoins_despite_foreign_seed`.
