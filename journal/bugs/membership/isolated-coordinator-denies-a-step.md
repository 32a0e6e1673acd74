# An isolated coordinator denied steps that its successor had acknowledged

**Found by** a model tester, from the code, in the [promise audit](../../promise-audit.md). Another reproduced it on 5 real nodes behind TCP proxies.

**How it showed.** The proxies closed the other nodes' connections to the coordinator, while its own ends only fell silent. A client on the coordinator's side then got
"step 76 is not committed: the last committed step is 72" from `export`, after a `watch` on the other side had printed step 76. `list-steps` ended at 72, with exit code 0.

**Cause.** A coordinator counts as current while a majority has answered it recently, and clients took that as proof that its step was the last. That holds only if no
successor is elected meanwhile. But after a closed connection the voters elect one at once, and it committed well within that time.

**Fix.** The log head that a client can request has `quorum_age`: how long ago the coordinator sent the newest message that a majority of the voters has accepted. Before a client
denies a step or ends a listing, it polls until that message is later than its own first poll. No timeout is part of that proof; only the clocks' rates are compared. After 5 s, or once the
coordinator has lost its role, it says that the nodes may be stale.

**Not chosen.** Delaying every election until the old coordinator's timeout has expired would add over a second to each recovery from its death. A fixed wait in the client would add as much to each listing.

**Cost.** One optional field in wire version 12. `list-steps`, `series` up to the last step, and the refusal of a later step wait for the coordinator's next message to the voters, at most 0.5 s.
On 3 nodes of a loaded machine, 7 calls of `list-steps` took 0.09 to 0.36 s instead of 0.03 to 0.06 s, and about the same in a pause. An election during that wait fails the command.

**Test.** `tests/test_deposed_coordinator.py`. It failed in 5 of 5 runs before the fix.

**Left alone.** `status` does not wait, so it may show `running` at an older step for up to 1.75 s; in these runs it showed `recovering`. A client that gets no answer from the coordinator
still lists the steps of another node that counts as current. By the code, that listing can be as old, if the node has just been isolated and the client's connections are refused at once.
