# One set of checks for three commands

**Problem.** `reference` had checks of its own, because it sees all patches. Under `run`, a reused reduction round gave a
wrong sum, and two nodes that spawned one id committed 200 unreadable steps. Reading the reference's other checks found three more that a
cluster lacked: a message to a missing patch, a skipped reduction that nobody awaits, and a merge message that is not received.

## Rules of one patch

Reused tags and rounds need no communication. `PatchExecution` keeps the sorted names that the step has used, and they travel with the patch.

## Rules that span patches

| option | why not |
|---|---|
| Send all ids to the root | 1.6 MB per step at 200,000 patches. |
| Let a patch's home check it | The home learns of births and ends asynchronously, and forgets them in a new epoch. The commit would have to wait for every home. |
| A sum of id hashes, like the tokens | A sum can be compared with a known set, but does not show that a multiset has no repetition. |
| **Summaries in the commit reports, and a lookup of the doubtful ids** | Chosen. |

Only two kinds of id are doubtful: spawned ones, and destinations that neither sent a message back nor are on the sender's
node. The root looks them up in the subtrees whose id ranges include them, which adds a round trip to those commits alone and none to the
computation. The reference builds the same `StepSummary`. The root's work grows with the spawns of a step and with one-way messages between nodes,
so an application whose messages all go one way to distant patches sends it about 25 bytes for each. [id-lookup](id-lookup.md) has since moved
this lookup to the owners of the tiles.

At first a duplicate id on 37 simulated nodes was reported as "two executions disagree": both twins sent halos in the next step
before the commit was checked. Conflicting operators also failed the run before the earlier steps were committed. Both now wait for those steps.

## Values cached at a first call

Running a task twice cannot find them, since both executions see the cached value. A second process that runs the patches in reverse order was
rejected on paper: the first and last patch of a refined mesh are both coarse corners, and would cache the same value. So a fork server keeps the process as it was
before any call, and runs single calls in new children.

A fork took about 5 ms on a loaded machine, and the reference's unit tests went from 0.3 s to 7.7 s, so calls are sampled. Each kernel's first call on
each patch finds values that depend on the patch, and one patch per step finds values that depend on time. `--check` of a 40-step
Fortran program took 7.4 s, against 1 s without it, and found its cached 1/dx² in step 3.

## OpenMP

libgomp reads `OMP_NUM_THREADS` when it is loaded and keeps its count per thread, so `setenv` in `main` reaches only child processes. Every call of
the application therefore sets the count through a weak symbol. A Fortran kernel with a parallel loop, on 4 nodes and 4 cores, went from 38 s to 0.6 s.
The BLAS libraries' setters are called once; no test links them.
