# A page saved right after `stop` was empty

**Found by** a review of the dashboard. `stop && dashboard --output F` saved no figures in 8 of 10 runs.

**Cause.** The timeline files were read only once no directory was locked, but `run` and the exiting nodes hold their
locks longer than the nodes answer.

**Fix.** They are also read if no member answers, or if the run has ended and some do not.

**Test.** `test_page_saved_right_after_a_stop_has_the_timelines`.
