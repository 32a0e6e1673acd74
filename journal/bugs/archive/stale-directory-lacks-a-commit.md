# `archive` failed on a stale directory although the archive was complete

**Found by** a model tester, with random early deaths of nodes before all others were killed: 1 of 28 seeds.

**Symptom.** Two nodes die at different times, and the run goes on with every step saved, without a retention rule or for a consumer. Later all nodes are killed. `archive` on the directory of the node
that died first exits with 1: "this node lacks the commit history from step 79 on". `archive --check` exits with 0 for the same directory.

**Cause.** `archive` on the second directory marks its last step as an end step, in its stop record. The first node merges that record and then the newest one, whose commits replace those of the former,
and begin at the archive's newest step. So it had an end step to write whose commit it could not know. That counted as a failure of the archive, which a stopped `node` retries for 10 minutes.

**Fix.** A node leaves a step to the others if its own log ends before it and no stop record has its commit.

**What remains.** If such a node is the one that publishes the last step, the manifest lists the stale end step as kept. By the code, that needs a race with the node that completes the step. It was not seen.

**Test.** `test_stale_directory_leaves_a_later_stale_step_to_the_others` failed without the fix, in 3 of 3 runs.
