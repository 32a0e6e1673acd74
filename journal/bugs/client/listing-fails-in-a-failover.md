# A listing fails if the coordinator is lost meanwhile (open)

**Found by** a model tester, in a review of [the confirmation of the coordinator](../membership/isolated-coordinator-denies-a-step.md), which caused it.

**Symptom.** Two clients repeated `list-steps` and `series`, with `--connect` to all 5 nodes. In 3 kills and 3 pauses of the coordinator, 5 of 119 calls exited with 1 and
"may be stale", although the other nodes elected a successor. None failed in kills or pauses of other nodes, and no listing omitted a step. The next call succeeds.

**Cause.** `confirm_coordinator` polls for up to 0.5 s. If the coordinator answers the first poll and not a later one, `check_step_is_newest` throws. Only the earlier
`query_current_cluster` waits for an election.

**Not fixed.** No fix was tried, since the error is safe. A listing could start again from `query_current_cluster`, within that function's timeout.

**Test.** `test_listings_survive_the_death_of_the_coordinator` is an expected failure. It failed in 3 of 3 runs, and passed in 2 of 2 with a build from before the confirmation.
