# Long-lived clients continued in another run

**Found by** model testers of the clients, of clients' records and of the transport. When another run reused the
addresses and the secret, `watch` printed both runs as one sequence, and its consumer position made the second run
delete unread steps.

**Cause.** No request or reply named a run.

**Fix.** Requests and replies carry the hash of the run key and the run id. `RunPin` keeps the first that a client
meets. A node does not execute a request for another run, and the client counts that node as unreachable. A new run id
with the same key, which is the next job of a campaign, is accepted at a configured address once no node of the former
one answers.

**Test.** `test_consumer_ignores_another_run_on_its_addresses` and `test_consumer_follows_campaign_to_next_job`.
