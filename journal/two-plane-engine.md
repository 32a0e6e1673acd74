# Two planes: the engine without the node lock

**Status.** Built, except for what is under [Not built](#not-built). The caches, the loans of idle owners and the order of long chains have their own
entries: [buffer-caches.md](buffer-caches.md), [idle-owner-loans.md](idle-owner-loans.md) and [long-chains.md](long-chains.md).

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
| 1. node lock | callbacks of the event loop, and a worker's *report* | everything outside `EngineCore` |
| 2. `WorkerState::lock` | bookkeeping | that worker's ledger, cost model, gated activations and waiters. With lock 1 or any lock 2, a thread may read the structure of the `ActivationTable`, the step limits, the tile table and the published results. |
| 3. `Activation::lock` | one delivery or one change of phase | mailbox, phase, tasks, cost |
| 4. the lock of a `WorkerQueue`, or of `StepCounts` | one push, one pop of a batch, or the counts of one batch | those |

They are taken in this order. Locks 2 to 4 are a futex of 4 bytes that polls for 20 us first. A **safe point** is the node lock plus all locks 2. Methods
that change the table's structure take a `const SafePoint&`. The only worker of a node keeps the node lock for all bookkeeping, and shares its
`WorkerState` with the event loop, so it decides as it did before.

## What changed from the first design, and why

| first design | built | reason |
|---|---|---|
| Limits and results are atomics with a generation, which a worker compares after it has added a waiter. | They change only in a safe point, which also moves each worker's list of waiters to its queue. Workers turn the lists into visits. | It happens once per step or reduction, and leaves no race to reason about. |
| A safe point merges all ledgers. | It only locks. Ledgers are collected one at a time, by exchanging a pointer. | A reduction asks for the predicted load, which needs a safe point, while it iterates over its partial results. And workers need not wait while storage takes records. |
| An atomic count per step, added to before the earlier one is subtracted from. | Signed counts under one lock, once per batch. | Another worker can advance a patch before the first has applied its batch, so no order within one batch is enough. The patch is then still counted in an earlier step. |
| The lender publishes thresholds on the ready seconds. | A worker calls the lender before a task of over 2 ms, before it sleeps, and after 100 us of task time per worker of the node, unless the node lock is busy. | The lender's decisions stay as they are. |
| A heap entry is valid if its activation says so. | Each queue has a table of slots. | The pop would need the activation's lock while it holds the queue's, in the wrong order. |
| A bit mask per urgent class. | Each queue publishes its kinds of work, and the stage, class and power of two of its next task. | One rule then covers halo tasks, older stages, long chains and probes. Similar tasks stay with their own worker. |
| A walk over all patches assigns the workers. | The workers' ranges come from a sample of at most 16,384 ids, and a patch looks up its range when it starts a step. | New patches get the right worker at once, and the time is bounded. |

**The one bug that real threads found** in the first runs was a false deadlock in `blob`, within 3 steps. The event loop collected the ledgers for a step's
progress, and took with them the last partial sums of a reduction. The worker that had completed the reduction then reported an empty ledger, so nobody
forwarded the sums. "A ledger had progress" is now a flag of the `Engine`, not of the call. The simulator cannot find this kind, as it runs each
worker's bookkeeping and report without interruption. `tests/test_sanitized_cluster.py` has runs with 128 workers for it.

**An older task behind a hung one.** `test_endless_task_is_named_lowers_the_rate_and_does_not_block_the_exit` failed in 1 of 15 runs on a loaded machine, and in
none of 15 before the redesign: step 3 did not commit while a task of step 4 hung. A task of the ready queue preceded light patches only once a batch of a later step
had *run*, so one such batch could overtake it. Now starting a light patch's step is enough. The test then passed 36 of 36 times, which does not prove that
this was the only cause: independent light patches can still be in different steps within one batch.

**Backlogs.** A stage's search for its early messages takes at most 4,096 lookups per callback. Slicing alone could livelock: a loaded part leaves the cache
before a slow search returns to it. So a loaded part goes to its destinations directly.

## Measurements

An idle machine with 32 cores, `benchmarks/many_core_suite.py` over TCP, cold start included. Median (range) of 3 alternating runs, in ms per step. All
variants of a case had equal digests. *Parent* is the commit before the redesign. *Arenas* gave each worker its own malloc arena with huge pages, through a
throwaway switch with 2 more arenas than the committed code has. *Lock* is the share of the time for which the busiest node lock was held, from a
throwaway counter.

| case | parent | new engine | and arenas | lock, % |
|---|---|---|---|---|
| heat 16^3; 28, 1 and 1 workers, 400 steps, every 100th committed | 15.3 (14.0 to 15.7) | 9.5 (9.5 to 9.6) | 6.4 (5.7 to 6.5) | 60, 40, 28 |
| `uniform` with tasks of 5 us on those nodes, 100 steps | 30.9 (29.5 to 31.0), 13% in tasks | 18.4 (18.2 to 20.6), 28% in tasks | | 48, 16 |
| `blob`, 3 nodes of 10 workers | 63.8 (58.4 to 75.5) | 62.1 (61.8 to 70.5) | 53.8 (53.3 to 56.5) | 16, 12, 9 |
| `uniform`, 20 steps | 130.1 (126.9 to 131.6), 78% in tasks | 126.9 (126.1 to 129.7), 80% in tasks | 122.9 (122.2 to 127.5), 82% in tasks | 18, 10, 8 |

- **The goals are missed.** Heat is 2.4 times as fast as the parent, not 3.3, the lock is held for 28% of the time, not 5%, and tasks of 5 us reach 28%,
  not 50%. These runs are not the ones of the first table: two nodes of one worker own patches too, so there are remote halos, and the start and the
  commits are included. Remote halos and records still pass through the node lock. No profile of the idle machine says which of them holds it.
- **The arenas were the next limit.** With the lock gone, they gain another 1.5x on heat and 1.15x on `blob`, where [buffer-caches.md](buffer-caches.md) had found
  nothing on a busy machine. They raised the peak from 427 to 491 MiB with 28 workers, and from 209 to 244 MiB with 10. So nodes of up to 32 workers have them.
  Arenas and huge pages were not measured apart.
- **`blob` was not limited by the lock.** Its workers are idle for 45% of the time, before and after.
- In the last figure of `uniform`, its tasks of 0.2 ms also ran within visits. That is not adopted, since such tasks cannot be lent, and its gain is not
  known apart from that of the arenas.
- `campaign`, `drift`, `solver`, `edge` and one-worker nodes were not timed on the idle machine.

## Memory per worker

| part | bound |
|---|---|
| stack and task arrays | 0.1 MiB, measured earlier |
| malloc arena, up to 32 workers | 2.3 to 3.5 MiB, measured above |
| buffer cache | within the node's bound, as the caches grow with the patches |
| ledger | due at 256 KiB. At 2 MiB, plus the output of one batch, the worker waits for the node lock and notices congestion. |
| owners of patches | 0.8 MB, with 28,000 patches or more |

## Not built

- **Link groups.** Retaining, compressing, encoding and decoding remote halos still hold the node lock, per message. So does `Storage::write_record`,
  per record. The design is a `LinkGroup` with `RetainedTraffic`, `RouteBatcher` and `BatchCompressor` under its own lock, for each 8 to 16 workers, with serials
  and `DeliveryTracker` marks per group.
- **Reused stage graphs.** `build_stage` may depend on the step, so this needs a promise of the application, such as `StageBuilder::try_reuse(key)`. Building
  graphs was 3% of the profile above, so the tables of `RunningTask` and `InputGuard` would have to be cached with them.
- **Slices for the remaining walks.** `set_tile_table` looks at every gated activation, and `list_admitted` sorts all patches in each epoch.
- **Planted faults for the races,** such as a worker that sleeps without a second look at the queues. They need a test that fails reliably.
