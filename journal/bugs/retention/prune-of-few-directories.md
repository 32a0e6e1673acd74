# `prune` on one host deleted the last intact step of a large cluster

**Found by** a model developer, by reading the code, and then repeated on 6 real nodes.

**Symptom.** All 3 copies of one segment of the newest step 6 were removed from a stopped run. `prune --keep-last 1` on each directory exited with 0, and deleted
the intact steps 1 to 5. One directory is enough, because the other nodes adopt its rule when the log restarts, before they have read the newest step.

**Cause.** With the directories of 3 or more nodes absent, `prune` could not read the newest step, and trusted the last recovery.

| option | verdict |
|---|---|
| Each host checks its own copies | The hosts without the damaged record still delete their parts of the older steps. A missing file goes unnoticed. |
| Keep one more step | No host can tell whether that one is intact. |
| Refuse | `prune` on each host is documented, and nearly always harmless. |
| **Chosen:** leave the rule to the next resume | A recovery reads the whole step, and the coordinator accepts a rule only after one. |

The request has a file name of its own, so that offline readers and the restart of the log ignore it. A resume at the final step reads no record, so a request stays
valid for later invocations. Such a resume still shows `running` for a moment, which the first version took for a complete recovery. If the given directories or the archive do hold the whole step, `prune` deletes at once, as before.

**Cost.** Such a `prune` frees no space on the nodes until the resume. For a finished run that may never come, so `--assume-intact` deletes at once. `prune` also reads
the host's copies of the newest step.

**Tests.** `test_last_intact_step_stays` and `test_resume_deletes_the_steps` failed without the fix.

**A false refusal.** A model developer saw `test_prune_rule_of_a_node_that_joins_the_resume_late_is_adopted` fail under load. One of its 4 nodes had exited first, and the
others had begun an epoch of 3 after the last step. `prune` concluded from that count that every directory must hold the whole step, and called it damaged. The count now
proves nothing if the epoch is later than the step, so the deletion waits for the resume. `test_directory_may_lack_records_after_the_cluster_has_shrunk` fails without the fix.
