# Review of the tests that changed with the balancer

Each was compared with release 0.1 by a model that had not changed it.

| test | what had changed | verdict |
|---|---|---|
| `ReexecutionTest` | A kill after 10 ms no longer had to repeat any task. | Restored. |
| `StealStormTest` | It had lost its control, a policy that floods victims, which no longer exists. | The limits are unchanged. It now also counts a victim's messages in the simulated network: 22, 31, 34, 40 and 40 a step on 32 to 512 nodes. That check compares 64 with 256 nodes. With 32 and 128 it missed its factor of 1.5 by 1%; 32 nodes have a single flare. |
| `halo_task_wait_ms_p99` | It counts only the time in interior tasks. | Right: under a lattice all patches have remote halos, so halo tasks must wait for each other. But it omitted borrowed tasks, backups and audits, which now count. |
| The exactly-once checker | It ignores runs on private copies. | Right: backups and audits repeat tasks by design. Release 0.1 turned the same check off altogether with audits, which are now always on. A result applied twice changes the commit's task count, and a planted fault covers it. |
| `RandomFaultTest` | It may run `recover`. | Right, by the new [restart rule](restart-rule.md). It does so only if at most 2 voters have their disks, and after a minute in which every node names that command. |
| Balancing time on a slow link | 0.05% became 0.1%. | Kept; 0.053% is measured. Release 0.1 suspended its rounds in a mode of its own. Surveys now never stop, because they also extend the tile table, and their budget is 0.25%. |
| `LinkEstimatorTest` | The background load fell from 25% to 5%. | That hid a defect: at 25%, the estimates were 2.4 and 2.9 times too high. The estimator is fixed, and the load is 25% again. Release 0.1's checks of the round trip and of a preempted write had gone, and are back. |

## The tests that changed with visits, compression and the trial

Each was compared with its version at 6ca6172, again by a model that had not changed it.

| test | what had changed | verdict |
|---|---|---|
| `ClientFuzzTest` | Messages gained a prefix of times. The filter for valid stop commands kept its offset, read a zero there, and so skipped the commands whose prefix was intact. | Fixed. The offset now comes from the encoder. |
| `check_export` | It omits exactly 2 disks, those that lost data first. It had omitted all of those. | Right: the promise is for 2. A third disk that lost data adds only what it still has. |
| `RestartTest` | The case of a restored directory is now that of a snapshot. | Its body is unchanged. Backups have two new cases and a planted fault. |
| The task count of a line solve | It has one more task per line of patches. | Still an exact count. |
| The manufactured solution of `edge` | It gained shear, and its waves vanish at the walls. | The limits are unchanged, and the shear terms are new. It no longer checks a wall value that varies along the toroidal axis. |
| `RouteBatcherTest` | It also runs with an open reduction. | The former case is unchanged. |
| `test_random_campaign` | A restored backup that has no key, no readable log and no segment of the others now gets a key before the resume. | Slightly weaker: `run` refuses such a directory by design, and this test does not assert that refusal. |
| `MovesFewerLargePatchesOverASlowerLink` | 60 steps became 120, and later 240. | The comparison is as strict. With 60 steps neither link moves a patch, since moves are now estimated to cost more. At 120 the move was at break-even: its best estimated profit was -0.8 ms at a cost of 45 ms, so any change of the timing decided the test. Retrying at the step of the peak profit did not help. |
| `FullArchiveLosesNoStep` | The archive shrank from 300 to 10 kB. | Right: compressed steps are smaller, and the test asserts that none fits. |
| `LinkThatDelaysHeartbeats...` | It waits for the usual adaptation time instead of 90 s, and then measures 600 steps instead of 40. | The window starts earlier, but its length dilutes a slow start. The limit now applies to the first 40 steps too. |
| `InconsistentOverridesFailTheRun` | Its tasks are now unequal, so that it starts with a lattice. A compact start reports no error. | Harmless: `get_tile_patches` finds the initial patches only under a lattice. Recovery clamps its range around the patch, so later it affects only the balance. |
| `JumpingFlaresOfHeavyTasksGetALattice` | Its flare starts in step 3, without jitter. | Right: the run must start compact to test the change of layout. The limits are unchanged. |
| `CostModelTest` | It expects the new order of tasks. | Still a strict order, of 9 tasks instead of 7. |
| `ChunkCodec` | A frame of noise is no longer refused. | The comparison of sizes moved to `RecordCompressor`. |
| `ShardTest`, `LargePatchEndsABatchOfShortJobs` | Deleted with their code. | `EngineCoreTest` replaces the first. The second is restored there, since short visits have the same limit. |

`RandomProgram` compares random nestings of loops, retries and subcycles with the same programs made to exchange every halo. 1,500 seeds agreed.

## Restored checks

| test | what restores it |
|---|---|
| The manufactured solution of `edge` | `ConvergesWithWallValuesThatVaryToroidally` is the former case, without shear. Its orders are 1.93 to 2.01. |
| `StealStormTest` | The planted fault `steal_requests_flood_one_node` shows that it can fail. |
| `InconsistentOverridesFailTheRun` | It runs with a compact start too. |
| The damaged manifest test | `test_history_of_one_job_survives_corrupt_old_manifests` runs one job again. |
| `TaskThatEndsOnlyItsThievesIsNoLongerLent` | The bound is 2 dead nodes again, on all 6 seeds. `IsNamedAndEndsAtMostFourNodes` no longer allows a fifth. |
| The counts of descriptors | They count every kind again. Only the build with UndefinedBehaviorSanitizer omits pipes. |
| The callbacks of `test_cluster_growth.py` | The report now has the longest of each step. In a plain step it may grow twofold, and grows from 109 to 129 us. The original bound on all steps does not hold, and is the expected failure `test_no_step_blocks_the_root_for_longer_on_more_nodes`: two of four steps grow from 426 to 1,271 us, and from 1,002 to 2,032. They may take half of the start's time, instead of all of it. |
| The fault campaign | With `--disk-faults`, disks hang or fail for good, also before the first commit. |

## The payload heap test

Before 0fed789, `test_payload_counts_for_the_heap_of_its_node_alone` required, without a budget, that the nodes that do not own a payload of 64 MiB stay below 16 MiB
together. That cannot hold with the trial. It runs before any patch has an owner, because its result selects the placement, and it must initialize a patch's
neighbors for their halos. A size is unknown until the initializer returns, and [ending an initializer early](bugs/engine/trial-memory.md) broke correct programs.

So no such bound is promised: the manual counts the trial's two patches as fields. The original limit still applies under `none`, and under `tiles` with a budget
that omits the trial. `test_trial_does_not_raise_the_maximum_peak_heap` covers the default.

## The tests that changed from 3b5c6a5 to 3cc6d3e4

A model that had changed none of them read each difference. It did not run the former versions.

| test | what had changed | verdict |
|---|---|---|
| `implicit_test.cpp`, `RecomputationTest` | Their helpers moved to headers. | As strict. The moved code and the time limits are the same, and the case of a different result keeps its step and its checks. |
| `ContinuationWithSetupStepsFindsNewGatherTrees` | Deleted. | Right, since that continuation is now refused, which `RefusesSetupStepsAfterAnotherInitialState` checks. |
| `TaskThatEndsOnlyItsThievesIsNoLongerLent` | The bound of 2 dead nodes became 2 per owner of the patch. The task spares owners, also in backups. It has 2 more seeds. | Weaker, if the patch moves. The old bound was false for 16 of 300 seeds. It remains as an expected failure with a known issue. |
| The other cases of `fatal_task_test.cpp` | Their arguments became a struct. | As strict. |
| `IdleLinksCloseWithoutLossOrReordering` | It makes up to 20 attempts, with longer pauses, until either end has reopened the link. | As strict: each attempt checks loss and order, and a failure ends the loop. The two ends together need 3 lookups, so one is still a reopening. |
| The counts of descriptors in `tcp_network_test.cpp` and `link_thread_test.cpp` | They count only sockets. | The same for sockets. Slightly weaker for a local link: a leaked descriptor of another kind would pass. |
| `test_busiest_node_grows_far_slower_than_node_count` | 520 and 2,080 nodes became 529 and 2,116, where neither lists its tiles. It bounds migration too, and growth from below. The longest callback is no longer compared. | Stricter for traffic and CPU time. Weaker for the callback: a later one may grow up to the time of the start. The growth of the start and of a tile survey are expected failures with known issues. |
| `test_patch_with_very_many_children_evicts_no_node` | A non-strict expected failure on real nodes became a strict one in the simulator. | No weaker, since the former could not fail. The new one sees only the survey, and not the other callbacks of that bug. |
| `test_stored_formats.py`, `test_import.py`, `import_application.cpp` | Helpers were extracted, and cases and input keys added. | As strict. The new keys default to the former behavior. |
| `planted_faults.toml` | Four faults follow code that moved or was reworded. | As strict. The condition on end marks is negated, and so is its replacement. |
| Check mode of the examples, and of `edge` | Each has a test of its own, with a timeout of 720 s instead of 180. | As strict: the steps and the comparison are the same, and the timeout only guards against a hang. |
| `test_stage_with_very_many_early_messages_evicts_no_node` | It waits 180 s instead of 30. | As strict about evictions. A slowdown of up to 6 times now passes. |

## The tests that changed with the late nodes

Compared with 3cc6d3e4, in the same way.

| test | what had changed | verdict |
|---|---|---|
| `IsOfSecondOrderInDtWithALimiter`, `SufficesForTwelveDepositingSpeciesInASubcycle`, `BeyondThePatchAreEvenAtACornerWithOneGhostLayer`, and the Python tests that lost their `xfail` | They must pass, with the same limits. | Stricter. |
| `test_requeued_job_archives_the_disks_of_the_former_one` | It kills the job's monitors first. | As strict: they would archive the steps that the next job must find. Three new tests cover them. |
| `RouteBatcherTest`, `DegradedClusterTest` | Their fixtures have a new setting. | As strict. It is off in the former cases. |
| The simulated operator | After `recover`, it may lower `--nodes`. | Right: only after drains, and only if every node asks for that, as the manual says. Any other pause still fails the seed. |
| `StopDuringThePauseBeforeItArchivesTheLastStep`, and the tests of `test_end_of_paused_run.py` | They must pass. The first also reads the step from the archive. | Stricter. |
| `flat_tree_test.cpp`, and the mesh of `EarlyGuessesMatchTheReferenceUnderFaults` | The file was deleted and the mesh shrunk when the flat tree was reverted. | Right: neither existed at 3cc6d3e4. |
| The simulated operator after the last step | If drains have left fewer nodes than `--nodes`, it acts a second time. | Nearly as strict: the later checks are the same. The second action could also repeat `recover`, which would hide a first one without effect, but only after a drain. |

## The tests that changed with the fixes of imports and clients

A model that had not changed them read each difference.

| test | what had changed | verdict |
|---|---|---|
| `test_error_in_a_print_statement_ends_the_simulation` | It must pass, also with `reference`, and the program prints after its run. The timeout of 10 s became the usual one. | Stricter. The timeout only detects a deadlock. |
| `test_live_run_leaves_the_text_logs_of_its_snapshot` | It must pass for `stderr.log`. | Stricter. |
| `import_application.cpp`, `changing_application.cpp`, `verbose_application.cpp` | They have new input keys. | As strict: the defaults give the former behavior. |

## The tests that changed with the fixes of stops, memory and the limiter

Model testers that had not changed them compared each with 3d69ded9.

| test | what had changed | verdict |
|---|---|---|
| `test_end_of_paused_run.py` | A watch is compared with all lines of `run` again. | Stricter: the allowance of 8 extra lines is gone. |
| `test_paused_stop.py`, `test_archive_retries.py`, `test_recover_keeps_segments.py` | They read the last logged step from the logs, and no longer from an offline `status`. | As strict. `test_unconfirmed_commits.py` checks `status` in that state. |
| `test_stop_during_rewind.py` | The node's death is deterministic, and the step is verified. | Stricter. |
| The `srun` mock of `test_job_script_scale.py` | It knows the new monitors. | As strict. It does not check that each host has both of its monitors. |
| `KeepsTheSecondOrderInTheMeanBesidePositiveNoise` | Its ratio of 16 relied on a large coarse error, and became a bound on both errors. | Stricter in both errors. The first form admitted a ratio of 10, so its factor fell from 1.6 to 1.1, which gives 14.5. |
| `AuditGuardsEachBlockOnceAndKeepsNoCopy`, `start_run_with_spill_fault` | The block is filled with ones, and the helper has a step count. | As strict. The tests of memory in RAM assert 150 MiB, as before, although the bound is 100. |
| `test_stalls.py` | It had passed without the health monitor, and now waits for a decision. | Stricter. |
| `test_stopped_cluster_retention_and_corruption` | It has one field, and asserts that the bytes to corrupt exist. | As strict. |
| `test_monitor_leaves_no_child_that_holds_its_output` | It also sends SIGKILL. | Stricter about the output. It does not cover `monitor_host`, or the kill of the monitor's children. |
| The descriptor counts, and `test_cluster_growth.py` | They count all kinds of descriptors again, and bound each step's callback. | Stricter. The callback's original factor of 2 is an expected failure. |
| The tests of call probes | They went with the probes, and the bugs that those had fixed are expected failures again. | Weaker than with the probes, and as at 3d69ded9. Two new expected failures lost a quorum check and a limit of 7 kills. |
