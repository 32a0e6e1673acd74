# A notice blocked empty seeds, and an announcement ended another run's node

- **Found by:** a model tester of membership, as a lead. Both parts were reproduced in the simulator.
- **Symptom:** Empty seeds waited for ever if only a voter contacted them. A node of another run exited if it reused the address of a seed.
- **Cause:** A notice only prevented a founding. An announcement was taken as proof that its receiver was meant to join.
- **Fix:** A seed answers a notice with a probe, and so joins through that voter. Both messages name their list, and a node with another identity and another list ignores them. With an equal identity or list, a reused address cannot be told from a replaced seed: use another secret.
- **Test:** `FoundingTest.EmptySeedsJoinAVoterIfTheCoordinatorCannotReachThem` and `AnotherRunIsFoundedOnTheAddressOfAReplacedSeed`.
