# A restarted node was refused for its unchanged `--consumer`

**Found by** a model tester of membership, and by one of clients' records. It exited with 1 after another node had been
restarted without `--scale`.

**Cause.** That node had adopted the stored settings, which have no `--consumer`, and became the starting node. The
comparison took the missing value for an empty list. The message also named the coordinator, of which there was none.

**Fix.** A starting node that has adopted the settings of a live cluster does not compare `--consumer`. Keeping its own
value would still have refused the others if it had been added without the option.

**Test.** `test_node_with_consumer_option_joins_a_root_that_has_adopted_the_settings`.
