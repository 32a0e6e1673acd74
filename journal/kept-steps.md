# Which steps must stay

Model testers lost confirmed steps through `prune`, compaction and the archive in nine ways. In each, one component had its own answer to "must this
step stay?" or "is this step intact?", and the answer was older than a feature: `keep_step`, recomputation or `--archive-interval`.

| question | the one answer | who asks |
|---|---|---|
| Does a rule delete the step? | `PruneRule::deletes_step(step, is_marked)`. No caller can omit the mark. | retention, `prune`, the archive's readers, the checkers |
| May the newest step be incomplete? | `may_lack_newest_step` | the coordinator, and `prune` on a few stopped directories |
| Does a recomputation need the segment? | `ReplicaStore::has_recomputation_base` | deletion, compaction, and the deletion of a compacted source |
| Has the archive taken over the step? | `RetentionState::archived` without `unreleased_steps` | retention, both archivers, the audit |
| Is an archived step pruned? | A rule that `prune` wrote for this directory, or else the step's files | every reader of the archive |

## Marked steps in a rule

| option | result |
|---|---|
| The rule lists the steps that it spares. | A rule is a file name and a variable's key, and the list has no bound. |
| One rule per gap between marks. | Every status reply carries all rules. |
| A flag, with the marks from the log. | Chosen. |

Manifests did not repeat the marks, so a job that resumed from the archive knew only its own. They now do. For older manifests, the mark is read from
the step's commit. The flag is set only if it spares a step, because a run's older build ignores a rule with the new suffix.

## Taking back a release

My first design lowered `archived` to the source of the recomputation. That needs no new field, but the end steps up to it are forgotten by then, the
validator would lose the step by which it recognizes a stale directory, and it does nothing for the opposite case: one lost step that holds back all later
releases. A set of exceptions serves both. `pinned` could have held them, but an entry there cannot be told from a user's former `--keep-last`, and so could
never be removed.

The root submits the set at the epoch's first view, and the first checkpoint follows a whole recovery later. I did not make it part of the `Rewind`, because
the log's state machine knows nothing of retention. If that request is lost and is sent again together with the checkpoint, a node could delete the step
between the two entries. The archive's copy is then as corrupt as before, and `status` names it.

## The time of the last kept step

`--archive-interval` needs the age of the oldest unarchived step, and no clock survives a restart. A wall-clock time in the log would let a host with a
wrong clock postpone the archive. So an unknown age counts as infinite. That costs at most one more archived step per restart of the tree root.

## The step of a stop that absent nodes have marked

| option | result |
|---|---|
| Retention waits for the absent nodes. | They may never return, and a directory in RAM would hold the steps for the rest of the job. |
| It waits for some minutes. | A larger bound, and no fix. |
| The stopped nodes record the step in the archive. | They do, but the case arises when the archive fails. |
| Compute the step again when its mark arrives. | It would interrupt a healthy run. |
| Keep every step that a node may have marked. | Chosen. |

A node has computed its part of the last logged step, so the last commit that it knew is within the window of computation: 2 commits and 6 steps. Steps that
the logged horizon has passed are left out. With large states the horizon follows each commit, which leaves about `--keep-last` steps.

## Fixed later

`prune` on the directories of a few nodes of a large cluster trusted the last recovery, and [could delete the last intact step](bugs/retention/prune-of-few-directories.md).
