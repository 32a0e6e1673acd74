# `recover` restarts from an old step if no command names the newest survivor

**Found by** a model developer, in [an earlier fix](recover-before-the-newest-log.md). Open.

**Symptom.** Of 4 nodes, one dies early and two lose their disks later. The operator runs `recover` on the stale directory alone, and starts it with 2 new nodes and
`--nodes 3`. The log restarts from the stale step. The fourth node, which has the acknowledged steps, starts afterwards. It keeps its disk, and joins once the others
have computed those steps again, with the same digests. Until then `status` shows the earlier step, and the running cluster cannot serve the later ones.

**No fix is possible.** Compare a run in which the fourth disk is lost too. The three nodes have the same disks, options and messages until the fourth starts, which can be
at any time. In that run `recover` must restart from the stale step, since that is its purpose. So it does in both. The stale log does not even show that the run went on.

| option | verdict |
|---|---|
| Wait longer, or for all former members | Any bound can be exceeded, and without one `recover` never ends. |
| Restart the log again from the late disk | Clients have seen the earlier step by then. One disk of a large cluster also has only a part of each step. |

The manual tells the operator to start all survivors, and to count them in `--nodes`. Either that or naming the directory to `recover` avoids the bug.

**Test.** `test_recovery_keeps_the_steps_of_a_survivor_that_no_command_names` is an expected failure.
