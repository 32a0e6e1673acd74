# `stop` of a paused run named only a step whose commit was on 2 disks

**Found by** a model tester, with one slow and then killed node of 3. A regression of [this fix](tclients-12-step-of-paused-stop.md).

**Cause.** The run resumes from the last logged commit, which can be later than the last acknowledged one. No single step is both,
and a paused run cannot write the third copy.

**Fix.** `stop` and `Client::stop_run` still give the step of the resume. If it is not acknowledged, they also name the last acknowledged step on stderr.

**Test.** `test_stop_of_paused_run_names_the_step_of_the_resume`.
