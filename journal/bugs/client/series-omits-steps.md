# `series` had no rows for the steps of `refine_initial_state`

**Found by** a model review of the commands. The series of `heat` began at step 3, so a script that indexed it by step read the wrong row.

**Cause.** `series` derived its rows from the stored results, so it omitted any step without one. And these steps skip the operation that stores the scalars.

**Fix.** `series` prints a row for every committed step. In these steps, the task that decides the refinement contributes the scalars.
Digests are unchanged. Such steps of an earlier build have `nan` scalars.

**Tests.** `test_series_has_the_steps_of_the_initial_refinement` and `test_series_has_the_scalars_of_the_initial_refinement`.
