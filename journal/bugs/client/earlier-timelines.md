# The page of a stopped run had the figures of an earlier invocation

**Found by** a review of the dashboard. It showed after a resume without one node.

**Cause.** The totals came from the timeline file with the most steps, whichever invocation had written it.

**Fix.** Only the files with the newest first epoch count, and none if the run was killed.

**Test.** `test_page_omits_the_timelines_of_earlier_invocations`.
