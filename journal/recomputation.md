# Continue after the loss of all copies of a record

**Problem.** With 3 or more simultaneous failures, all copies of a record of the last commit can be gone: with a probability of 6% for 64 random
nodes of 2,000, and 86% for 200. The run paused until those disks returned, which under Slurm meant until the time limit.

`docs/internals/recomputation.md` describes the result. This entry has the choices.

## A chain of checkpoints below the committed step

The engine already treats a checkpoint as a commit, and storage already separates `durable_step` from `committed_step`. So a recomputation is a
sequence of checkpoints with `durable_step < committed_step`. The engine, the router, the balancer and the lender did not change: they get a view
whose base step is the checkpoint. Retention, repair, the archive and clients keep the real committed step.

| question | chosen | rejected |
|---|---|---|
| How do nodes go back? | All restart, as after an abandoned checkpoint. Both are now one `Rewind` entry. | Resetting the engine in place would save the log's restart, but needs a reset path in every component, with workers running. |
| Which steps are stored? | The logged commit steps, as runs of equal intervals in the `Rewind`. | The present `--commit-interval` misses the steps of earlier settings, and a former final step between two multiples. |
| How is the source found? | Every candidate is listed, newest first. | Bisection is not exact, since archived and lost steps interleave. A listing costs less than computing the step. |
| Where do later steps get the reductions that they await? | In the checkpoint entry. | Reading the history on each node would make the first view asynchronous. |
| When are records written? | After the comparison. | See below. |

## Verify before storing

The plan compared a step when its commit would have been proposed, which is after its records are on 3 disks. But the window lets about 8 steps be
written by then. With a nondeterministic application, these records would sit beside the originals when the lost nodes return, and the steps
could then be neither exported nor resumed. The recomputation would have destroyed data that a longer pause would have kept. Deleting them
afterwards fails for the disks that are absent then. So `RecordQuarantine` holds the records, and a report with 0 failure domains tells the root
that a step is complete but not stored. That costs one more round through the tree per step, which overlaps with the next step's tasks.

## Corrupt records

A listing reads only batch headers, so a step whose chunks are corrupt on all 3 disks looks complete. The check for returned copies would then
cancel the recomputation, for ever. `Recomputation::unreadable_steps` remembers the steps of which a read has failed.

## The log's format

The checkpoint was a base64 string among the variables, with a second parser for its first 16 bytes. It is now a field of the typed
`RecoveryPoint`, and `control.log` has version 4. An older log loses only its checkpoint variable, which a resume discarded anyway.

## Measurements

Simulated: 256 nodes lose power for good after step 12 of about 0.5 s each, with `--keep-last 2` and no archive. The time is from the loss to the next commit, in
steps of 0.5 s. d32fc89 has no recomputation, so the two long rows would pause for ever there.

| lost | runs | next commit |
|---|---|---|
| a rack of 64, with racks known | 3 | 5.5, 8.0 and 8.0 s, without a recomputation |
| a random 26 | 4 | 3.0 to 3.5 s, no record was lost |
| a random 26 | 1 | 76 s: 60 s of pause, the restart, and 11 steps from the initial state |
| a random 64 | 1 | 81.5 s. Three nodes had missed the `Rewind`, and rejoined within 8 s more. |

`fault_campaign --lost-records` passed 600 seeds at its first run. In a sample of 20 seeds, 10 recomputed, and 2 of those also returned to the copies. In
the others, no replica set could be lost without a majority of the voters, or the run had finished first.

## A step on demand, on several machines

`export --recompute` needs the whole state in one process. `node --from DIR --recompute N` is for larger steps.

The plan was to found a run on the source's whole history with a `Recomputation` in its first entry. That run would be finished from its first epoch, since its committed step is its final one.
So the outcome, retention and the archive would each need an exception, and N could only be a step that the source had committed. A run with `--from` already reads its shares in parallel,
recovers from failures, archives and resumes. It lacked only the comparison, which is now one callback before the root proposes a commit. The choice of the source step and the comparison are
those of `export --recompute` and of recovery.

The quarantine is not needed there, because no original record is on those disks. Reductions are not compared: a proposal may omit those that were logged ahead, and the exported state is what the digest covers.
The commit interval is the greatest common divisor of N and the source's commit steps, so the run stores no more steps than it must.
