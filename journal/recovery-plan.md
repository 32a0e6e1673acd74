# Plan: lose seconds to any failure, and need no operator

This is the design as it was before any of it was built, with figures from simulations and calculations of d32fc89. The entries below have what was
built instead, and why.

| part | state |
|---|---|
| A1 | Built: `suspect-calls.md`. |
| A2, A3 | Built, without a gate in the scheduler: `suspect-calls.md`. |
| B1, B2 | Built: `spread-replay.md`. B3 and B4 were measured there, and are not needed. |
| C | Built: `recomputation.md`. C6 is a run with `--from`. |
| D | Built: `racks.md`. |
| E1 to E3, E5 | Built: `unattended-nodes.md`. E4 was measured, and two changes failed: `bugs/membership/slow-fifth-voter.md`. |

| goal, under full load | d32fc89 | goal | part |
|---|---|---|---|
| 2 nodes lost, 0 to 5 s apart, on separate machines | about 20 s lost | 3 s each, with the same timeouts | A |
| stall for the lost steps of a light kernel, 32 nodes | 100% of them | 10% | B |
| a rack of 64 or a random tenth lost for good, with a majority of the voters | may pause for ever | continues by itself | C, D |
| a dead node, or a paused job, under Slurm | waits for the time limit | restarted, requeued | E |

## How recovery works today

At each view, `RecoveryCoordinator` gathers a `RecoveryReport` up the tree: the newest `TileTable`, the activations that are not at their
owner, and the records of the *base step* (the last commit or checkpoint) whose writer has left. The root calls `recover_tiles`, and sends
a `RecoveryResult` down. Each owner sends a `RerunOrder` to the *holder* of each missing record. The holder reads it (`RerunLoader`) and
admits the activation, which the router forwards to the owner. Survivors resend their retained halos. The root checks the token sum and the
digest (`check_tally`), and pauses the run if tokens are missing.

## A. Name a fatal task without taxing the others

The design is to announce only calls that can have caused both losses: those of patches whose owner was lost twice, which the tile tables
tell without any message, and the lendable tasks of the interrupted steps. A fatal task blocks the commit, so a third loss without a commit
makes all calls suspect until the next one. `journal/suspect-calls.md` has the options and what is built.

**A2. Run the detector in the simulator.** It blocks workers on a condition variable and reads `steady_clock`, which is why it is in
`src/supervisor`. Replace the wait by a gate in the scheduler. `src/node/fatal_task_detector` uses `Platform::clock`, and offers
`bool may_run(ActivationId, call)`. `EngineCore` parks a suspect job as it parks a gated activation, ends a visit before a suspect call, and
requeues it on the reply. A suspect task is not lent. Delete `CallListener` from `platform/call_scope`. The incident rules of
`FaultMonitor::on_status_change` move with it. Add the fault kind `fatal-task` (`simulator/fault_injector`: an `InterceptedApplication` kills
the machine in one chosen task), and a checker: at most 4 machines die, and the reason names the task. Do this after the engine's
data plane has its final queues (`two-plane-engine.md`).

**A3. Narrow the loans.** With A2 the owner marks the tasks that `LoanTable::on_view` requeues for a lost thief. Only those are suspect then,
in place of all lendable tasks of the interrupted steps. This removes the last tax, which is large for light kernels with long commit
intervals.

## B. Spread the replay

`replace_lost_owners` gives a lost node's patches to the holders of their records, normally 2 nodes, and only loans spread them further.
Light tasks are not lent. Simulated stall in steps, for 32 nodes and 45 lost steps: `campaign` 3.6, a light kernel 46, the limit 1.5.

**B1. A pure planner.** New `recovery/recovery_plan.{h,cpp}` and `recovery_plan_test.cpp`, which replace `tile_recovery.*`:

```cpp
struct RecoveryProblem {
  const Application& application;   // Only for the tile geometry.
  const View& view;
  Step base_step;
  RecoveryReport report;
  std::function<TileMap()> create_first_map;  // For a start or a resume.
  double transfer_seconds_per_byte, message_seconds;
};
RecoveryResult plan_recovery(RecoveryProblem problem);
```

It has no `Platform`, log or clock. `find_stored_map` and `create_initial_map` move to `recovery/first_placement.cpp`, together with the
proposal round of `RecoveryCoordinator` (`create_initial_patches`, `explain_missing_initial_patches`). `report_missing_patches` and
`format_gaps` move to `recovery/missing_patches.cpp`. No behaviour changes: the simulator's reports for 20 fault seeds must be equal before
and after. Property tests: every id has a member as its owner; no surviving owner of a step up to `last_step` changes; budgets hold if
any assignment of whole patches in that order does; the result does not depend on the order of `report.entries`.

**B2. Deal the lost tiles.** In `plan_recovery`, for each lost owner:

1. `lost_steps = report.newest_step - base_step`. With fewer than 2, keep the holders: the transfer would cost as much as it saves.
2. Choose `k = min(64, active members, lost patches)` heirs: the holders, then the owners of the adjacent tiles, then the members that follow
   the lost one's slot. Several lost owners continue one round-robin, so that no member inherits twice before all have once. Weigh by
   `worker_count`, and skip degraded and draining members.
3. Cut the sorted patches into `k` runs of equal record bytes. Ids follow a space-filling curve, so runs are compact. Cut at `find_extent`
   boundaries, as the present code does, so that descendants stay with their parent.
4. `apply_memory_budgets` stays last.

The messages need no change: `RerunOrder` already separates holder and owner. Each replayed step is now a halo exchange between heirs, so
its time is `step_work / k + latency`. Choose `k` so that the first term is at least 4 times `message_seconds`; the step time comes from
`CommitRecord::work` of the last commit. The table grows by at most 64 ranges per lost node. `TilePlanner` sees the fragmentation at its
next survey and merges it. Test in `simulator/recovery_coordinator_test.cpp`: 32 nodes, tasks of 5 us, `--commit-interval 50`, a kill after
45 steps; at least 16 nodes have `tasks_reexecuted`, and the stall is under 5 steps plus the detection. Kill an heir during the replay too.

**B3. Let the owner read.** With 64 heirs the 2 holders decode and forward everything. Put up to 3 holders in `RecoveryEntry`. The owner
fetches from them by `RecordServer` (`storage/record_server.cpp`), which then needs no search of all members. `RerunOrder` and
`RerunAcknowledgement` disappear. Consult the archive in `RecordSource::list_records` only if tokens are missing: today one lost node makes
every member open every part. Files: `recovery/{rerun_loader,record_source,recovery_messages}`.

**B4. Parallel resends.** Measure first whether the survivors' replay of retained halos (`routing/traffic_replayer`) bounds B2. Its window
follows the recipient's oldest step, so it should scale with the heirs.

## C. Compute a step again from an older one

One mechanism serves lost copies and `export --step N --recompute`. The rule for both: *a recomputation is an ordinary execution from a saved
step, whose commits are compared with the logged ones instead of being appended.* It needs no second engine and no second placement.

A partial recomputation is impossible in general: the halos of committed steps are dropped, and the cone of dependence grows by a patch per
stage and covers everything at the first reduction. So all patches go back.

**C1. The plan and the check, pure.** New `recovery/recomputation.{h,cpp}`:

```cpp
struct Recomputation { Step source_step; Step target_step; NUDGE_FIELDS(...) };  // Source 0 is the initial state.
/// Newest first: the saved and archived steps before `target`, the origin of --from, then 0 if the run has no origin.
std::vector<Step> list_source_steps(Step target, const RetentionState&, const ArchiveState&, const Variables&);
/// Empty if digest, patch count and persistent reductions are equal. Otherwise the error, with both values.
std::string compare_with_commit(const CommitRecord& logged, const CommitRecord& computed);
```

Reductions of steps up to the source that later steps await come from the commit history, as at a resume. A source must have the
identity of the target: never cross the origin of `--from`, or a change of a stored setting that affects results. `work` is not compared.

**C2. `export --recompute` on one machine.** `reference/reference.cpp` gets a start state (records from `OfflineReader`, reductions from the
history) and a callback per commit step, which calls `compare_with_commit`. `cli/export_command.cpp` checks the workload's `RunIdentity`
against the stored one, and names the difference. `c_api` and Python call the same function. No cluster code changes.

**C3. The log state.** A typed field `std::optional<Recomputation>` in `ReplicatedState`, with log entries that begin and end it, and
`verified_step` for the progress. This changes the stored log format: store sample data first. Beginning or ending it starts an epoch whose
view has `base_step = source_step`, or the committed step again. `committed_step` never decreases, so clients see no repeat and no gap.
`status` shows "recomputing step V of T from S". It drops the checkpoint. Retention and the archive keep `source_step` while it is set
(`storage/retention.cpp`). Files: `consensus/{replicated_state,log_entry}`, `membership/epoch_planner.cpp`, `client/operations.cpp`.

**C4. Nodes execute it.** Nodes have dropped what an earlier step needs, exactly as after an abandoned checkpoint. Use the same remedy:
`CheckpointTracker` restarts the incarnation, and the new one gives the engine and the recovery the commit of `source_step` as its last.
Then:

- `StepWindow` treats the logged commit steps in `(source, target]` as stored, and its final step is `target` until the end entry.
- `CommitReporter` on the root, for a step up to `committed_step`, calls `compare_with_commit` in place of the proposal. A difference calls
  `fail_run`, and says that the application or build is nondeterministic. Otherwise it logs `verified_step`, which every node applies as it
  applies a checkpoint (`Node::release_steps`). So memory stays bounded, and a failure during the recomputation continues from
  `verified_step`, or from the next older source if that is lost too.
- Records go to new segments on 3 nodes. A step may then have the same record in two segments, which a re-run already causes and
  `DistinctRecordCounter` handles. Steps that retention has dropped are written as checkpoints are, and released.
- When `verified_step` reaches the target, the root logs the end, and the run continues without a restart.

Test with a command that begins a recomputation on a healthy simulated cluster, before C5 exists. Files: `node/{node,checkpoint_tracker}`,
`engine/step_window`, `storage/{commit_reporter,record_writer}`, `recovery/recovery_coordinator`.

**C5. The trigger.** New `recovery/fallback_policy.{h,cpp}` on the root. `check_tally` and `RerunLoader::read_record` report missing records
of the base step as today, and the pause now says when the recomputation begins. The policy acts after 60 s (`membership/timeouts.h`) of the
same pause, counted across epochs, if at least 3 members have writable disks. It tries `list_source_steps` in order, with the token sum of
one listing round (`ListingRequest`), and begins with the first complete one. Without any, the pause says so. If a node joins during the
recomputation, the root lists the target again. If that is complete, it logs the end, and the nodes restart from the committed step. Old
records are never deleted because of a recomputation: an unanswered request proves no loss. Older saved steps that `LossDetector` finds
incomplete are only reported, since computing them would stop the run; C6 serves them.

**C6. Large steps on demand.** `nudge node --recompute N` starts a separate cluster on a read-only source, as `--from` does
(`OriginSource`), with the source's commit history as the logged one, `Recomputation{S, N}` from its first entry, and its own `--archive`.
It exits at the end entry.

**C7. Campaign.** Fault kind `lost-replica-set` in `simulator/fault_injector`, with wiped disks, with disks that return, and with a second
failure during the recomputation. Checkers: acknowledged digests never change; no client sees a step twice; after the healed phase the
committed step has 3 copies. Plant a nondeterministic kernel, which must fail the run. Add the same cases to `tests/test_promises.py`.

## D. Racks

`Member::failure_domain` is one string, by default the host name. It stays one string, so no stored format changes: `RACK/HOST`, or `HOST`.
A name with a slash today counts as one domain, and would then count as a host of a rack, which is no weaker.

**D1. One definition.** New `collective/failure_domains.{h,cpp}`, built once per `View`: `get_rack_index(rank)`, `get_host_index(rank)`, and
`get_domain_index(rank)`, which is the rack's if the members that are not draining have 3 racks, and otherwise the host's. A host without
a rack is its own rack. Hosts are compared by the whole string. First replace every comparison of the string by `get_domain_index`, with
racks ignored: `storage/{placement,replica_selector,repair_plan,replicated_segment,redundancy_warnings}`, `repair/{auditor,history_audit}`,
`health/exclusion_policy`, `membership/voter_plan`, `client/address_list`, and the simulator's `status_checker` and `disk_inspector`.

**D2. Copies.** `PlacementRing` sorts by rack and then host, and its seed shuffles racks, hosts within them, and nodes within those.
`choose_replicas` maximizes the pair (racks, hosts), so 2 racks give 2 racks and 3 hosts. `count_synced_domains` and `Redundancy` carry both
counts. If a rack has over a third of the nodes, the others store more: warn when the largest share exceeds twice the mean. A rack whose
disks are all unwritable is treated as such a host is today (`kUnresponsiveTimeoutFactor`). Losing one of exactly 3 racks lowers the count
of available domains, and the run goes on with 3 hosts. Repair spreads the copies when it returns.

**D3. Voters.** `voter_plan` minimizes the largest number of voters in a rack, and then on a host. With 5 voters in 3 racks, no rack has a majority.

**D4. Sources.** `supervisor/slurm.cpp` reads `SLURM_TOPOLOGY_ADDR` and `SLURM_TOPOLOGY_ADDR_PATTERN`. The rack is the last component of
type `switch` or `block`, and the host stays `SLURMD_NODENAME`. Without the topology plugin there is none. `simulate` gets `--nodes-per-rack`
and the outage `rack-loss`. Test: 256 nodes in racks of 64, after `PlacementRotator` has changed the seed; each rack in turn is lost without a pause.

## E. No operator

**E1. Restart a dead node.** `scripts/nudge-launch` runs the node as a child, and starts it again after a signal or an exit that is neither
the end of the run nor a refusal: at most 3 times in 10 minutes, after 4 s (`kRejoinDelay`). A restarted process has seen no loss, so it would
run a fatal task without delay. So the launcher passes a `CallTable` descriptor as `run` does, and the new process publishes the calls of its
predecessor as `kLoss` incidents. `IncidentLog::describe_lasting_losses` must then count a return with such an incident as no return.
This is a local record, and names the task at the first death.

**E2. Requeue a paused job.** `NodeSupervisor::report_activity` knows the pause. After `--max-pause` (default 10 minutes under Slurm, and
not while a recomputation advances) the node calls `request_stop`. The existing path archives and exits with 75, which the job script requeues.
Do not requeue twice at the same committed step and reason. Test in `tests/check_slurm.py`.

**E3. Hung main thread** (`test_node_in_an_endless_loop_is_hung`). The launcher of E1 reads the liveness counter that
`CrashReporter::report_liveness` keeps, from the same shared memory, and kills a child whose counter stands for 60 s. The job script's own
detection is then deleted.

**E4. Slow syncs** (`FirstCommitAfterTwoLossesTakesFewSlowSyncs`: 33 to 57 s with syncs of 1 to 2 s). That is about 25 syncs in sequence.
Count them by cause in the simulator first. The likely ones are voter changes, each with its own log syncs, and segment creation. Let the
epoch entry precede the replacement of voters (`membership/voter_manager`), and give the log its own disk queue (`platform/linux_disk`).

**E5. Unwritable directory** (`test_evicted_node_of_run_waits_for_its_directory`). Call `wait_for_writable_directory` under `run` too, and at
the start of a re-executed process (`supervisor/node_process.cpp`). `run` must then stop a waiting node when the run ends.

## The targets, as measured

| target | goal | measured | cause of a gap | designs tried against it |
|---|---|---|---|---|
| 2 nodes lost, 0 to 5 s apart, on 32 separate machines | 3 s each | 0.8 to 2.5 s for both with `campaign`, 2.3 and 5.4 s with `solver`. d32fc89: 16 to 23 s and more, unless both left in one epoch. | | `suspect-calls.md` |
| the rate afterwards | 0.94 | 0.90 to 0.94, and 0.97 and 0.84. Runs without a fault differ by 4%, and by 15% with `solver`. | Not separated from that noise. | |
| stall for the lost steps of a light kernel, 32 nodes, simulated | 10% | 10.5% with 32 patches per node, 8.9% with 64. Two losses: 16.8%. | By the trace, one heir has 2 of 32 patches and is never idle: 6.3%. It keeps 34 patches, which counts as 2%, and its messages and first reads take 1.8%. | Heirs by 16 and by 4 messages, and in whole patches; three flush rules; reads by the heirs (`spread-replay.md`). Untried: a replay that starts during the 1.6 s of detection. |
| 6 of 499 nodes with busy cores, simulated | 97% | 98.7%, one seed, before the changes above | | `slow-node-epochs.md` |
| a rack of 64, or a random tenth, lost for good, simulated | continues | One rack of 256 nodes: the next commit after 5.5 to 8 s (`simulate --outage rack-loss`: 6.1 s). A tenth: 3 s, or 76 s with a recomputation. | | `racks.md`, `recomputation.md` |
| the first commit after 2 of 5 nodes are lost, with syncs of 1 s, simulated | 10 s | 12.9 s | 3.6 s of voter changes, 2.1 s of control files, and 7.2 s for one batch and its commit on a disk that commits every 5 s anyway. | `bugs/membership/slow-fifth-voter.md` |
