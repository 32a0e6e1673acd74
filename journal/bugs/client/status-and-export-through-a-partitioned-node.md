# `status` and `export` were misled by a partitioned node

- **Found by:** a model tester of the clients, with 1 of 6 nodes partitioned from its peers.
- **Symptom:** `status` with that node's address showed `paused` and advised `recover`, although the client could reach
  the running majority. On that node's host, `export --data-dir` said that records of an intact step are "on no available disk".
- **Cause:** `Cluster::get_status` never asked the members that the first reply had listed.
  `Cluster::read_step_from_any_source` discarded the nodes' error, and threw that of the one directory.
- **Fix:** after a possibly stale reply that lists new addresses, `status` asks those too. `export` keeps the nodes' error
  for a saved step if the directories are in use and lack a majority of the voters.
- **Cost:** such a `status` takes 1 s longer if other members are silent, and up to 5 s more if they name a silent coordinator.
- **Test:** `test_partitioned_node_does_not_mislead_a_client`.
