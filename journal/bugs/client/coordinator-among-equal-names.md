# `status` gives the wrong coordinator if nodes have equal names

**Found by** a model tester of the clients. With one `--name` for 5 nodes, as `--name $HOSTNAME` gives for the nodes of
a host, `coordinator` was always the address of the last member. The nodes' logs named another one in 5 of 8 runs. With
distinct names, they agreed in all 8.

**Cause.** `RunStatus` identifies the coordinator by its name, which need not be unique. `describe_cluster` takes the
last member with that name. `update_to_newest_status` takes the first, so by the code it may accept a lagging node's
step as the newest.

**Fix.** `RunStatus` also has the coordinator's id, which decides among equal names. That changes the wire format.

**Test.** `test_status_gives_the_coordinator_among_nodes_with_equal_names`.
