# A patch with very many children got nodes evicted

**Found by** a model tester of the core, once, with 100,000 children that merge back. Reproduced with 200,000. There are several causes.

**The merge, fixed.** `settle_tokens` compared each merged token with all earlier ones. That took over 5 s for 100,000, and exceeded the task
timeout for 200,000, which restarted the node and blamed `finish_stage`. It now uses a set.
`MergeOfManyPatchesEndsWithinTheTaskTimeout` fails without the fix.

**The spawn, fixed.** `Engine::finish_step` admitted all children in one callback under the node lock, so no heartbeat left. A profile showed a linear
cost, led by page faults: about 2 s for 400,000. `Engine::continue_spawn` now starts 2,048 children per timer callback, each slice with its records.
The parent stays live until the last slice, as one does that runs again after a failure, so the census, reductions and commits are unchanged.
Spawns of up to 2,048 children take the former path.

With 400,000 children on 4 nodes of a loaded machine, 2 steps took 4 evictions and 25 s before (1 run), and none and 10 s after (3 runs), with equal digests.
`LargeSpawnTest.SurvivesNodeLossBetweenSlices` fails without the slices. A build with slices of 1 child every 30 ms passed 1,798 of 1,800 seeds
of the fault campaign. The other two, 5119 and 5830, failed in the same way without the change.

**Very many patches on one node, open.** Other callbacks still grow with a node's patches: the flush of a step's records, the census, the delivery
of a reduction's result, and the moves of a new tile table. `Borrower::cancel_tasks` scans its whole queue for each message, and led one profile.
With 400,000 patches, 1 of 2 runs of 6 steps had one eviction, and so had a run under `--policy shuffle`. Both runs with an eviction finished.
The test of 2 steps on real nodes came to pass: 3 of 3 times, on 4 cores at a load of 180. But 6 steps of 400,000 patches had an eviction there in the only run, and 1,600,000 patches had
one for silence too. So the bug is open, and that test was too small. `test_longest_callback_does_not_grow_with_the_patches_of_a_node` replaces it with a strict one: in the simulator, the survey
takes 15 ms for 10,000 patches and 60 ms for 40,000. The simulator does not charge the other callbacks, so a fix of the survey alone would need a new test.

**The longest holds of the node lock,** with 400,000 children on one of 4 nodes, in single runs on a loaded machine. The goal is 50 ms.

| callback | before | after | cause |
|---|---|---|---|
| the flush of a step's records | 790 and 640 ms | not among the longest | A group had a limit of bytes only. It now has at most 8,192 records. |
| the commit | 690 | 430 | It frees every record. The activation table's share, a vector per patch, is gone. |
| the end of a step | in the first row | 260 and 210 | By the profile: the survey of all patches, and splitting their ids by owner. |
| a tile table | | 90 | It looks up the owner of every new child. |
