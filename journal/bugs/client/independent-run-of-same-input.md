# A consumer of a killed run made an independent run of the same input delete unread steps

**Found by** a model tester of the clients. The former `watch --consumer` continued at step 101 of a new run on the same addresses, and
recorded that position.

**Cause.** `RunPin` took every new run id with an equal key for the next job of a campaign.

**Fix.** The control variable `campaign` has the run id of a campaign's first job. Manifests pass it to a resume, and `run.identity` to
the successor of a job that has archived no step. It is part of the `RunTag`, and a client follows a new run id only within its campaign.
Clients of directories pin it too. A node that has no run id yet accepts no logged command of a client with a campaign. The wire format
changes, and the file formats do not.

**Rejected.** Equal `--archive` paths prove nothing if the archive was deleted, and differ if it was moved.

**Test.** `test_consumer_ignores_independent_run_of_the_same_input`, and `test_consumer_follows_campaign_without_archived_step` for what
must keep working.
