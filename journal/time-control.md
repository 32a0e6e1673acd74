# Steering by simulated time

**Problem.** Runs stopped and saved by step number. In ports of real models, one run ended at t = 1.62 of 2, and another computed 31 steps with dt = 0.

Every node derived the stored steps from `RunSettings` before any patch reached them. With a `--commit-interval` above 1, a patch overwrites its state in the next step at
once, so it must know by the end of step t that t is stored.

## Who decides

| option | verdict |
|---|---|
| The root sees a reduction, and logs the step. | Too late: patches have gone on. They would have to run again from the last commit, for every kept step. |
| Announce a step `kMaxReductionLag` steps ahead. | The user cannot predict the step with an adaptive dt. |
| Report every step up the tree, and store only some. | It would tax every program that might keep a step, in all its steps. |
| **Each patch says it in `finish_stage`.** | Chosen. A mesh control runs on every patch with equal inputs, so they agree without a message. |

## How the other nodes learn it

The first design let each node learn a mark from its own patches, or else from the commit. That deadlocks: a node that ran step t - 1 and then lost its last tile has filed
that work under the next scheduled commit, and step t cannot commit without it.

So the mark is a **persistent reduction in a reserved round**, which the runtime contributes for the patch. That gave three things without a new protocol or format: the
check that all patches agree, a result that reaches every member in every epoch, and a record in the commit that recomputation compares. A node that learns the mark
splits its pending commit, in the engine and in storage, and replaces its reports.

The root used to accept a commit when a token balance was zero, which needed each node to know the commit's step count. Now it requires a complete summary of every step
since the previous stored one. That also keeps it from proposing a later commit while it does not know a mark yet.

Workers look up the next stored step without the node lock, so they keep the schedule of the epoch's start. A patch stops at its own mark in any case.

## Retention and the end

| option | verdict |
|---|---|
| The root adds the step to the retention variable. | A new root may not have seen the commit, and its horizon would pass the step. The variable is also rewritten every second, and would grow with the marks. |
| **Applying the commit writes a variable of its own.** | Chosen. No deletion can be logged before it. `end_run` also lowers `final_step`, so the final audit, the exit and the clients need no new state. |

A wrong assumption cost data in the first build: nodes copy the variables only after "significant" entries, and a commit was none. Retention then deleted kept steps, in 31 of
the first 150 seeds of `fault_campaign --marked-steps` (or the archive's writer stopped at an assertion). With marked commits counted as significant, 500 of 500 pass.

`--keep-last` still counts the scheduled commits by arithmetic. Marked steps are kept anyway, so it keeps a superset of the newest N commits, and needs no history.

## The schedule

`TimeSchedule` lengthens a step by up to 1e-9 of its dt to reach an event. Without that, ten steps of 0.03 end just before 0.3, and a step of 5e-17 follows.
That tolerance [has since been replaced](bugs/particles/schedule-skipped-outputs.md).
