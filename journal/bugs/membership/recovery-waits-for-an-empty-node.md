# `run` pauses for good if an empty node dies while it recovers

**Found by** a model tester, on real processes.

**Symptom.** Of 4 directories, 2 were lost, so `run` recovered by itself. One of the empty nodes was killed at its start. The 3 others, which had both
surviving logs, paused with "3 of 4 nodes have joined since the run was recovered". They used to continue after 10 s. Repeating the command ends the pause.

**Cause.** A forced restart [waits for all of `--nodes`](recover-omits-late-survivor.md). `run` knows that the dead node has no log, but neither starts it
again nor tells the others.

**Fix.** `run` marks the newest of all logs, and the restart needs that mark, so no absent node can have a newer one. It then gives its nodes a
`--nodes` that is lower by 2. The cost is an epoch for each node that starts over a second after the others.

**Test.** `test_run_recovers_although_an_empty_node_dies_at_the_start`.
