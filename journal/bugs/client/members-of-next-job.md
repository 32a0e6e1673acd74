# A `watch` that had followed a campaign to its next job failed when one node died

**Found by** a model tester of the clients.

**Cause.** The client asked for the members only if the epoch differed from the last one, but each job counts its epochs from 1.

**Fix.** It compares the run id too.

**Test.** `test_watch_learns_the_members_of_the_next_job`.
