# `stop` of a paused run named only a step whose commit was on 2 disks

**Found by** a model tester, with one slow and then killed node of 3. A regression of [this fix](step-of-paused-stop.md).

**Cause.** The run resumes from the last logged commit, which can be later than the last acknowledged one. No single step is both,
and a paused run cannot write the third copy.

**Fix.** `stop` and `Client::stop_run` still give the step of the resume. If it is not acknowledged, they also name the last acknowledged step on stderr.

**Still open.** The returned step's commit may be on 2 disks. These alternatives were considered, and none was built.

| alternative | objection |
|---|---|
| Return the acknowledged step. | That was tclients-12: the run resumes elsewhere, and retention may have dropped the step. |
| Also truncate the surviving logs to it. | The dead coordinator may have acknowledged the later commits to a client. The survivors can't tell, so this can lose a saved step. |
| Write a third copy. | Only 2 disks remain, and a run need not have an archive. |
| Fail with an unknown outcome. | The stop has worked, and repeating it reaches no node. Scripts would lose the documented stop of a paused run. |

No rule avoids all of these. The survivors have the same logs and messages whether the coordinator died before its sync, or just after it had acknowledged the commit
to a client. In the second case the resume must keep the commit, so it keeps it in both, and `stop_run` promises the step of the resume.

**Tests.** `test_stop_of_paused_run_names_the_step_of_the_resume`. `test_stop_of_paused_run_returns_an_acknowledged_step` is expected
to fail. It passes if no commit was in flight when the sync was blocked.

**Superseded** by [one archive writer](../../one-archive-writer.md), whose tests replace or extend those above.
