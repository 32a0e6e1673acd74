# A paused run that ends can print a step whose commit is in only 2 logs

**Found by** a model developer, from one failure of `test_remote_watch_ends_when_a_paused_run_reaches_max_pause`. One of 3
nodes was killed while step 3 was being committed. The two others paused at step 2, and a remote `watch` ended there.
`run` then printed step 3 and `stopped at step 3`.

**Cause.** Live nodes acknowledge a commit once 3 logs have it. After they have exited, `run` reads the rest from the
directories, and takes the newest log, as a resume does. The third directory ended at step 2. Whether 3b5c6a5 does the
same was not run.

**Fix.** Clients read stopped directories up to the last commit that 3 voters' logs have (`find_confirmed_step`), after a crash too. A log that is absent,
damaged, restored, of another generation or behind a commit history counts as having every commit. So the loss of disks only ever shows more steps. A step in the
run's archive has a further copy there, and is shown. `status` names the step of the resume in a warning.

`run` ends earlier if most voters have exited while paused: at the last step that they had acknowledged, as `stop` and a remote `watch` do. A killed node's log
often has one more commit, written but not yet synced. A resume prints all steps from the first, so it leaves no gap.

| option | verdict |
|---|---|
| End at the commit histories | They lag by up to 1.5 s after a crash, which hides acknowledged steps. |
| Write the third copy when the run ends | Readers write nothing, and that disk may be gone. |
| Limit only `watch` and `run` | `status` and `list-steps` would call those steps committed and saved. |
| Refuse `export --step` of such a step | `stop` names it as the step of the resume, and its records are on 3 disks. |

**Limit.** A log that has lost its last entries can [hide acknowledged steps](damaged-log-hides-acknowledged-steps.md).

**Cost.** Only if the logs are ahead of the histories, a reader reads each log again, and may look into the archive for up to 5 s. Offline `status` can now
show an earlier step than the resume.

**Tests.** Three of the four cases of `test_unconfirmed_commits.py` failed without the fix, with 7 and 8 steps too many. The fourth guards against hiding. The two tests
of the remote `watch` compare it with all lines of `run` again. Four tests had taken the offline `status` for the last logged step, and now read the logs that they mean.
