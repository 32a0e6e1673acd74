# Two planes: the engine without the node lock

**Status.** A design. Of its [steps](#steps), 2 and 3 are built, and the caches of step 1 without the arenas: see [buffer-caches.md](buffer-caches.md),
[idle-owner-loans.md](idle-owner-loans.md) and [long-chains.md](long-chains.md). The node lock is unchanged, and none of the goals below is reached.
A gain is an estimate unless it is marked as measured.

**Problem.** A node with light kernels stops scaling at about 16 workers, and real hosts have 128 cores. Measured at d32fc89 on an idle machine with
32 cores, where one node owned all patches and every 100th step was committed:

| | d32fc89 | goal |
|---|---|---|
| heat with patches of 16^3 cells, 28 workers. A prototype without fault tolerance takes 2.3 ms a step. | 10.2 ms | 3.1 ms |
| share of that time in which the node lock is held | 86% | under 5% |
| task length at which 28 workers spend half of their time in tasks | 70 us | 5 us |
| time in tasks of `campaign`, `drift`, `uniform` and `solver` in `benchmarks/many_core_suite.py` | 92, 85, 83, 88% | 97, 95, 95, 94% |

The lock costs 2.1 us per light patch and step, and 3.9 us per task of the ready queue. A throwaway patch with a lock per mailbox and per queue, for fixed
meshes without loans or failures, took 5.8 ms instead of 9.6, and 4.6 ms with larger caches and more arenas. [node-lock.md](node-lock.md) expected room for
tens of workers, but assumed tasks of 200 us.

One `perf` profile of that heat case on 3 nodes of 8 workers, on an overloaded machine, by symbol name, in percent of the workers' CPU time:

| kernel | halo and staging copies | task setup, input guards | allocator, reference counts | code under the node lock | stage graphs | kernel mode | other |
|---|---|---|---|---|---|---|---|
| 17 | 26 | 8 | 7 | 6 | 3 | 4 | 28 |

So the serial code is a small part of the work, and no function of it exceeds 1.5%. Shortening it cannot reach the goal: it has to run in parallel.

## Options

| option | verdict |
|---|---|
| Larger batches under the one lock. | Measured: 9.6 to 8.8 ms. The cost is per patch, not per acquisition. |
| One `EngineCore` per worker, with messages between them. | A stolen patch would change its table, its mailbox address and its step counts. Recovery, loans and surveys would each have to merge the cores. |
| Lock-free deques and mailboxes. | The queues have priorities and removal from the middle, for loans. An uncontended lock costs some tens of nanoseconds, against 5 us. |
| Workers pause between tasks for each epoch or regrid. | A task may run for hours or hang, and an epoch must not wait for it. |
| **Locks per patch and per worker, and a safe point that excludes bookkeeping but not tasks.** | Chosen. Inside a safe point the state is what it is today under the node lock, so recovery, moves and the deadlock detector keep their code. |

## Locks

A worker alternates between a *job*, which calls the application and holds no lock, and *bookkeeping*, which completes one job and takes the next.

| lock | held for | protects |
|---|---|---|
| 1. node lock | callbacks of the event loop, and a worker's *report* | everything outside the engine, and `StepWindow`, `Reducer`, `LoadSampler`, `LoanTable` |
| 2. `WorkerState::mutex`, one per worker and one for the event loop | bookkeeping | that worker's ledger and outbox. Holding any one permits reading the structure of the `ActivationTable`. |
| 3. `Activation::lock`, a byte in the mailbox's cache line | one delivery or one change of phase | mailbox, phase, `tasks`, `finished_tasks`, `running_task_count`, `awaited_keys`, `cost` |
| 4. `WorkerQueue::lock` | one push, or one pop of a batch | that worker's visit lists and task heap |

They are taken in this order, and a thread holds at most one each of 3 and 4. A worker releases 2 before it takes 1. Locks 3 and 4 poll briefly and then
sleep, since an unpinned holder can be preempted.

A **safe point** is the node lock plus all locks 2, in index order, held by a `SafePoint` guard. It waits for bookkeeping, which takes microseconds, and never
for a task. Its constructor merges all ledgers and drains all outboxes. Methods that change the table's structure or walk all activations take a
`const SafePoint&`, so the compiler finds every caller. An activation in phase `kVisited` still belongs to its worker, as today.

| event | in a safe point | how often |
|---|---|---|
| epoch | `Engine::on_view`, `list_admitted`, `admit_activation` for a slice of patches. It sets `Router::newest_step_` to the maximum of the workers' reserved steps, before the node reports it. | per epoch |
| regrid | `finish_step` for the activations that spawn, merge or retire: up to 2,048 changes at once. Others keep running. | per slice of the outboxes |
| tile move | `set_tile_table`, and `route_state` for the patches that leave or arrive. It clears the cached routes. | per table and slice |
| loan | `select_tasks` and `predict_load`, which walk all activations. A result needs only locks 2 and 3. | per loan and step |
| commit | `drop_steps_through`, opening gated steps | per commit |
| deadlock poll, status | `has_pending_work`, `list_waiting_executions`, counters | per poll |

A node with one worker has nothing to gain. Its `WorkerState::mutex` is the node lock itself, and locks 3 and 4 are skipped by one predictable branch.

## Where the state goes

| today, under the node lock | then |
|---|---|
| `Mailbox` | With its activation, under lock 3. The sender whose message ends the wait queues the visit. A full mailbox sends the message to the sender's outbox, for the router's backlog. |
| `live_by_patch_`, `live_`, `pool_` | Read under any lock 2, and changed in a safe point. An entry holds `first_step` instead of the current step, so continuing a patch writes nothing there. |
| `finished_by_patch_` | A live activation keeps its own finished ranges. They enter the map when it is removed. |
| `VisitQueue`, `ReadyQueue` | One `WorkerQueue` per worker, with the same classes inside. Work goes to the queue of `Activation::worker_index`. |
| `live_steps_` | An atomic live count per step of the window. A batch adds to the later step before it subtracts from the earlier one, once per batch. |
| `StepWork`, `KernelTimes`, counters, idle times, trace entries, patch samples | The worker's `WorkerLedger`, by step. All are sums or sets, so the order of merging is irrelevant. |
| `Reducer::add_contribution`, `contributor_counts` | A `PartialReduction` per key in the ledger, and an atomic count per open key. Merging is exact, so no result changes. A contribution of over 64 values goes to one shared partial with its own lock, or memory would be workers times elements. |
| `reduction_waiters_`, `gated_` | Lists per worker. The control plane publishes an immutable table of results and an atomic `open_step`, raises a generation, and wakes the workers. Each queues its own waiters. A worker compares the generation after it has added a waiter. |
| `reserve_steps` | Reads `StepLimits`: window limit, next stored step, last step of equal owners, sampled step. Lowering one needs a safe point. The worker records its reserved step under lock 2. |
| `CostModel` | One per worker. Only the predictors and the error median are per node, and they are statistics. |
| `EngineEffects` | The worker's outbox: remote messages by destination node, records, structural changes, failures. |
| `Router::find_owner` | A cache per worker. |

**Reports.** A worker takes the node lock only if it brought a step's live count to zero, completed a key's count, has a failure or a structural change, or
has an outbox that is due by the rules of `RouteBatcher`. It always reports a non-empty outbox before it sleeps. Tokens still decide when a reduction or a
step is complete, so a wrong count can delay a run, but cannot change a result.

**Taking work.** In this order: background jobs, short visits, tasks that unblock a remote send, long chains, borrowed tasks, own compute visits, own tasks.
For each of the urgent classes an atomic bit mask names the queues that have some, and a worker serves any of those before its own interior work. So halo
tasks still run first on the whole node. A worker without work steals half of a victim's first list, trying the indexes after its own in turn. Stealing
leaves `worker_index` unchanged, so locality returns in the next step.

**Sleeping.** A worker sets its bit in the sleeper mask, scans all queues again, and then waits on its semaphore. A producer pushes and then reads the mask.
Both use sequentially consistent operations, so no wake-up is lost. The reserve batch, which hides the node lock, is deleted.

**Loans.** Today every dispatch calls `LoanScheduler`. Then the scheduler publishes two thresholds on the node's ready seconds: above one it owes a planned
share or has a standing request, and below the other its next request is due. Each queue publishes its ready seconds, and a worker sums them at most every
100 us and reports when one is crossed. A patch with a running task cannot be lent, so while the upper threshold is exceeded the report precedes the pop.

**Links.** Retaining, encoding and compressing a remote message are per message. They move with `RetainedTraffic`, `RouteBatcher` and `BatchCompressor`
into a `LinkGroup` with its own lock, between locks 2 and 3, for each 8 to 16 workers. The node lock then sees whole frames. The event loop delivers a decoded
batch under its own lock 2. Serials and `DeliveryTracker` marks become per group, which changes the wire format.

## The simulator

`SimulatedCpu::advance_worker` goes on calling `complete_job` and `acquire_job` of the production `Dispatcher`, in one thread. All locks are then free, and
a safe point is immediate. Replay stays exact if the data plane obeys three rules: no clock but `Platform::clock`, no random or address-dependent choice of a
victim, and ledgers merged in index order. The node lock comes from the `Executor`, as a no-op in the simulator. A safe point charges simulated time per worker.

The simulator interleaves whole bookkeeping sections, so it cannot find races within them. Those need:

- a test of `EngineCore` on real threads with empty tasks, random safe points, spawns and loans, under ThreadSanitizer;
- `tests/test_sanitized_cluster.py` with 8 workers, kills, regrids and `--policy shuffle`;
- digests with 128 workers on a few cores, where preemption inside every lock is frequent;
- planted faults: no second scan before sleeping, subtracting before adding, and no comparison of the generation.

## Memory per worker

| part | bound |
|---|---|
| stack and task arrays | 0.1 MiB, measured |
| buffer cache | 4 MiB. The caches are within the present bound, as they grow with the patches. |
| outbox | 4 MiB, today's `kMaxBatchOutputBytes`. Beyond that the worker reports and waits for `is_congested`. |
| ledger | 64 keys of 64 values, about 1 MiB at worst. Beyond that it reports. |
| queues | intrusive, or 40 bytes per ready task, so they count as part of the patches |

The bound becomes 5 times the fields, plus 100 MiB, plus at most about 5 MiB per worker. Of the exceptions in the known issues, only that for workers disappears.
Large reductions, full disks and irregular tags do not depend on the engine's locks. Irregular tags should be refused beyond 2^24 per patch and step, in
`StepDeclarations`, which `reference` uses too.

## Steps

Each can be merged alone. Steps 5 to 9 need the preceding ones, and the others are independent. Files are in `src/engine` unless they have a directory.
Times are for the heat case above.

| step | files | expected gain (estimate) |
|---|---|---|
| 1. Caches and arenas grow with the workers. | `base/buffer_cache`, `platform/{thread_executor,process_tuning}` | 1.7x with patches of 32^3 cells, 1.15x with 16^3 |
| 2. No loan of a task that an idle worker would start now. | `lending/{loan_scheduler,task_selection}` | up to 2x with one large patch per node |
| 3. Long chains start first. | `scheduler/patch_cost`, `engine_core_tasks.cpp` | 10% with 32 workers and tasks of half a step; simulated: none there, and 8 to 13% on `steal_storm` |
| 4. `SafePoint` and `WorkerState`. Workers take both lock 1 and lock 2, so nothing changes yet. `JobSource` says that its calls lock for themselves. | new `safe_point`, `worker_state`; `platform/{executor.h,thread_executor}`, `simulator/simulated_cpu`, callers of `get_live` in `lending` and `recovery` | none; under 1% of cost |
| 5. Ledgers, step counts and partial reductions per worker. | new `worker_ledger`; `activation_table`, `step_window`, `engine_core_visits.cpp`, `collective/reducer` | 10 to 20% less time under the lock |
| 6. Lock 3, and local messages delivered before the node lock is taken. | `mailbox.h`, `activation.h`, `engine_core.cpp` | 10 to 7.5 ms |
| 7. `WorkerQueue` for visits, `StepLimits`, stealing, sleeping and reports. Light patches no longer take the node lock. | new `worker_queue`, `step_limits.h`; `visit_queue`, `dispatcher`, `engine.cpp` | to 4 ms, lock under 10% |
| 8. Stored steps continue in the worker, and records leave in one call per outbox. | `finished_step`, `engine.cpp`, `storage/storage.h` | 5 to 10% if every step is committed |
| 9. Task heaps per worker, thresholds for loans, no reserve batch. | `ready_queue`, `engine_core_tasks.cpp`, `job_batch`, `lending/{loan_scheduler,load_meter}` | 70 us to 10 us; `uniform` 83 to 90% in tasks |
| 10. `LinkGroup`. Needs step 7. | `routing/{router,route_batcher,retained_traffic}` | lock under 5% with remote halos |
| 11. Reused stage graphs. | `include/nudge/core.h`, `graph/{stage_graph,patch_execution}`, `mesh/interpreter` | 3 to 10%, and 10 us to 5 us |
| 12. No callback over 50 ms. | `engine_core.cpp`, `engine_tiles.cpp`, `activation_table`, `lending/load_meter` | no speed; closes two known issues |
| 13. Placement by worker count. | `routing/{tile_map,lattice}`, `balancing/{planner,survey,balancer}`, `recovery/tile_recovery` | the first steps of unequal nodes |
| 14. One node per NUMA domain. | `scripts/{campaign.sbatch,nudge-launch}`, `platform/process_tuning` | unknown: it needs a host with several domains |

**Step 11.** `build_stage` may depend on the step, so the runtime cannot reuse a graph by itself. Add `StageBuilder::try_reuse(key)`: the application promises
that an equal key declares the same tasks, with tags and reduction keys relative to the stage and step. The mesh library uses the operation's index and a hash of
the patch's neighbors. Keep at most 8 graphs per patch and a tenth of its size. `--check` builds the graph anyway and compares. Graphs are only 3% of the profile
above, so also cache the tables of `RunningTask` and `InputGuard` with them, or skip this step.

**Step 12.** `take_backlog_messages` becomes part of the visit: it takes at most 4,096 ports, and keeps its position in the activation. `open_steps`,
`assign_workers`, `drop_steps_through`, `set_tile_table`, `deliver_loaded_inputs`, `list_admitted` and `predict_load` walk all patches. Give each a cursor and a
slice of 2,048, as `continue_spawn` has, or a running sum. `has_pending_work` must count unfinished slices. `Mailbox::begin_wait` and `Router::deliver_early_messages`
should splice lists instead of moving each message.

**Step 13.** `create_compact` takes a weight per owner. A lattice lists an owner once per multiple of the smallest worker count. Surveys price all nodes with
the first member's worker count, and must use each node's own.

**Step 14.** Start `ceil(cores / 32)` tasks per NUMA domain with `--cpu-bind=ldoms --mem-bind=local`, and let `pin_process` call `hwloc_set_membind`. The nodes
of a host keep one failure domain, and share its memory budget.
