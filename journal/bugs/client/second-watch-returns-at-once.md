# A second `watch` of one client returned at once between two jobs

**Found by** a model tester of [the fix for a slow final step](slow-final-step.md), of which it is a regression.

**Cause.** The remembered end of the first job outlived its watch, and was returned whenever no node answered.

**Fix.** Each watch, and each stop of a run that has not ended, first clears it. The same holds for the remembered stop of a paused run.

**Test.** `test_second_watch_of_a_client_waits_for_the_next_job`.
