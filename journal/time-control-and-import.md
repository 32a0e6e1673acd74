# Steering by simulated time, and importing data

**Status.** A design. Nothing of it is built, and the options were compared on paper.

**Problem.** Runs stop and save by step number. In ports of real models, one run ended at t = 1.62 of 2, and another computed 31 steps with dt = 0. And a run
that starts from another code's data loads the whole array on every node, and needs that file for every resume.

## `end_run` and `keep_step`

Today every node derives the stored steps from `RunSettings` (`StoredSteps`), before any patch reaches them. With a `--commit-interval` above 1, a patch overwrites
its state in the next step at once, so it must know by the end of step t that t is stored.

| option | verdict |
|---|---|
| The root sees a reduction, and logs the step. | Too late: patches have gone on. They would have to run again from the last commit, for every kept step. |
| Announce a step `kMaxReductionLag` steps ahead. | The user cannot predict the step with an adaptive dt. |
| **Each patch says it in `finish_stage`.** | Chosen. A mesh control runs on every patch with equal inputs, so they agree without a message. |

1. `StageOutcome::keep_step()` and `end_run()` set a mark in `StepEnd`. `StepSummary` checks that all patches of the step have the same mark, and names two that differ,
   in `reference` too.
2. A marked step is stored: the activation creates its record, and `StoredSteps` gains the step when the first local activation or a child's report has the mark. A node
   without patches learns it from the commit. The tokens still decide when the step is complete. The pending commit that spans the step is split there.
3. The mark travels as a persistent reduction of a reserved round, like `kScalarRound`. So no stored format changes, and recomputation compares it.
4. Applying such a commit adds the step to the retention's `end_steps`, which are kept and archived already. With `end_run` it also lowers `final_step`, so that the exit
   code, the final audit and clients need no new state. Everything that caches `final_step` must read it again: `RunFollower`, `NodeSupervisor`, `StepWindow`.
5. A resume of an ended run stays ended, whatever `--steps` is. `--from` with another `stop_time` continues, and ignores the source's marks.

`--keep-last` counts commits, and assumes that they are `commit_interval` apart (`compute_horizon`). It must use the commit history instead.

## Import

| option | verdict |
|---|---|
| The initializer reads its patch from the file. | Step 0 has only root patches, so the levels of a plotfile are lost. A rerun could see a changed file, and nothing would notice. |
| A subcommand converts the file into an archive, for `--from`. | Errors come before a run exists, and all later reads are verified. But one host reads and writes everything once. |
| **The file is an `OriginSource`, as the source of `--from` is.** | Chosen. Nodes already read only their share of an origin, and a run with a commit no longer needs it. |

An origin needs its digest before the first step, and each share's records need their neighbors. The layout follows from the plotfile's headers alone, which every node
can read: round the boxes to patches, and balance the tree. The digest can be that of the headers and file sizes, with the records' hashes logged by the first epoch's
listing, so that a later epoch refuses changed data. HDF5 and NetCDF arrays give one level. Both are read by the NetCDF library, which
[export loads](results-on-demand.md#netcdf) on demand.
