# Two planes: the engine without the node lock

**Status.** Built, except for what is under [Not built](#not-built). [Targets](#targets) has the current figures. The caches, the loans of idle owners and the order of long chains have their own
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

## Measurements of the first round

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

## The second round: where the time goes

A throwaway build recorded a timestamp at each job, sleep, socket call and hold of the node lock. The figures are from an idle machine with 32 cores. On the loaded one, the hypervisor
took 13% of the time in stalls of milliseconds, and no timeline could be read. Percent of the workers' time, one traced run each, after the changes below:

| case | ms a step | tasks' CPU | tasks preempted by I/O threads | visits, less their tasks | bookkeeping, reports, lock waits | idle | node lock held |
|---|---|---|---|---|---|---|---|
| `campaign` | 852 | 94.6 | 1.6 | 0.5 | 0.6 | 2.3 | 3 |
| `drift` | 285 | 87.1 | 5.4 | 1.3 | 1.9 | 3.2 | 7 |
| `uniform` | 116 | 87.4 | 4.2 | 2.6 | 3.8 | 0.6 | 14 |
| `solver`, with a busy host | 809 | 82.4 | 4.2 | 1.4 | 2.7 | 8.1 | 10 |
| `strong_scaled` | 42.7 | 65.1 | 8.6 | 3.0 | 3.6 | 15.8 | 18 |
| `blob` | 40.3 | 19.3 | | 27 | 9.2 | 44.5 | 28 |
| `heat` | 29.4 | 3.9 | | 47 | 12.6 | 36.6 | 47 |
| heat 16^3, 28 workers | 4.8 | 21.0 | | 55 | 13.9 | 10.0 | 41 |
| tasks of 5 us, 28 workers | 10.6 | 40.1 | | 23 | 22.4 | 14.2 | 38 |

- **The heavy cases lose most to storage.** The link and disk threads have no cores of their own, and hashing and compressing are in the visits. In a `perf` profile of `uniform`, those threads and the
  event loop have 9% of all samples.
- **`heat` is idle for its copies.** Its 2 link threads are busy for 132% of the time together, and the first 2 of its 30 steps take 146 of 881 ms.
- **`blob` waits for its critical path,** 32 times per worker and step. Lock waits are 2% of its time, and polling for hops gained 3 to 6%.
- **Most of the node lock's time is in long holds,** which are work per step: of the 41% with 16^3 heat, 23 points are in holds of over 0.2 ms, and 8 in holds of under 20 us. By a profile they append the step's ids
  to its summary, encode records, survey the patches and collect 29 ledgers. All of that is 1.5% of the workers' CPU time, so a lock that is held for 5% would have to lose 7/8 of it.

Medians of 2 or 3 alternating runs on the idle machine, in ms a step:

| change | without | with | verdict |
|---|---|---|---|
| **Groups** and **delegated reports**, together | `uniform` 125.5, `solver` 715, `heat` 34.5, `blob` 47.2, 16^3 heat 4.9, 5 us 14.2 | 121.5, 700, 31.8, 46.1, 5.2, 14.5 | Kept. Only the first two gains exceed the spread. They were not measured apart. |
| Pinned workers **poll for 2 ms**, not 0.2 | `blob` 46.1, `solver` 700 | 42.9, 685 | Kept. |
| The same, and 0.3 ms for a safe point, a later build | `blob` 42.7, 5 us 10.6 | 40.3, 10.2 | Kept. |
| The load of inline patches comes from a **sample** of 512 | 5 us 10.4 | 10.2 | Kept. The full walk prefetches in both. |
| Initial patches are **admitted in slices**, not by one job each | `heat` 29.6 (29.0 to 31.2) | 29.6 (27.9 to 29.7) | Kept. It takes the jobs of a start from 3,400 to 750 per node, but gains no time beyond the spread. |
| Mailboxes and finished ranges **reserve** their capacity | `heat` 28.0, `blob` 42.0 | 29.6, 40.3 | Kept for machines with slow page faults, see below. No gain here. |
| mimalloc 2.0.9 in place of glibc's heap | 16^3 heat 4.9, 5 us 10.2, `heat` 29.6, `blob` 40.3 | 4.9, 11.0, 28.8, 43.6 | Not adopted. |
| Workers bound to the node's cores, not to one each, so that they can evade an I/O thread | `strong_scaled` 41.1, `uniform` 121.5, `blob` 46.1 | 43.1, 124.2, 44.9 | Not adopted. It gained nothing without polling either. |
| Tasks of up to 0.5 ms run inline | `uniform` 121.5 | 123.9 | Not adopted. |

Tasks of 5 us went from 14.5 to 10.2 ms between the two series, which ran on different machines and differ by other changes too. The rows above explain only 0.6 ms of that.

**Groups** replace the planned link groups with their own locks. A worker encodes the remote halos of a batch into one `MessageGroup` per peer and step, and joins payloads under 4 KiB while they are in its cache. The
router retains and batches whole groups, and the bytes on the wire are the same. So no serial or mark had to be split by group. A group names its recipient, so the first tile table of an epoch collects the ledgers before it applies.
1,200 seeds of the fault campaign did not notice when that line was removed, so `UnreportedHaloTest` constructs the race.

**Delegated reports.** A worker that has another job waits 20 us for the node lock, and then leaves its ledger to the event loop. Before, it slept on the lock, and the sleepers woke one after another: on the loaded machine
such waits were 10 to 26% of `uniform`. The fault campaign simulates that contention in 70% of its seeds.

**A convoy through malloc.** Context switches with their stacks showed workers blocked in `free` while they held a patch's lock: a mailbox had grown, and its old array belonged to the arena of a worker that was in a page fault
inside `malloc`. On a virtual machine that maps its memory lazily, a huge page took up to 10 ms. Those waits were 310 ms of a node's first 8 steps of `heat`.

**Inline patches.** One task beyond the limit used to send a patch to the ready queue for its next step, and a solver's patch has thousands, of which one is always interrupted. The mean weighted by time failed too, because
a stall of 5 ms dominates it. Now long tasks may take a third of the time, and a new patch is judged after 32 tasks.

## Not built

- **Reused stage graphs.** Building them is under 2% of the profiles of 16^3 heat and of 5 us tasks, whose largest items are the first loads of a patch's data. It would need a new promise of the application.
- **Records and received halos off the lock.** Passing records to storage is a tenth of the workers' time under the lock, and received halos hold it for 0.2 to 5% of the time. Neither alone changes the result.
- **Slices for the remaining walks.** See [the patch with very many children](bugs/engine/patch-with-very-many-children.md).

## Targets

| target | measured | cause of the gap | tried against it |
|---|---|---|---|
| 16^3 heat on 28 workers 3.3 times as fast | **Met:** 5.1 ms (5.0 to 5.9) against 17.4 (17.3 to 25.9), on nodes of 28, 1 and 1 workers | The first table's 10.2 ms had one node own all patches. Against that figure the gain is 2.0x. | |
| node lock held under 5% | 41%, and workers wait for it 2.2% of their time | work per step, see above | groups, delegation, the sample |
| 5 us tasks 50% efficient | 41% (41 to 42) | 22% bookkeeping and waits, 23% visits, 14% idle. The event loop holds the lock for 16% of the time in holds of over 1 ms: the start, surveys and the end of 100 steps. | the same, polling, mimalloc |
| `campaign`, `drift`, `uniform`, `solver` 97, 95, 95, 94% in tasks | 95, 90, 90 and 90%, against 93, 83, 78 and 84% in alternating runs. They idle for 2, 3, 1 and 5%. | I/O threads and visits took 2.1, 6.7, 6.8 and 5.6% in the traces above. With those alone, the limits are 98, 93, 93 and 94%. `solver` also waits for its sums. | delegation, polling, unbound workers, inline tasks, [the I/O threads' priority](link-threads.md#threads-of-their-own-for-halos-and-copies-in-the-idle-time) |
| one-worker nodes no slower than d32fc89 | **Met.** 12 nodes: heat 13.9 against 14.8 ms, `uniform` 117.6 against 118.0, and `solver` 714 against 714. | `solver` was 3% slower until [the radix of the reductions](reduction-latency.md#small-clusters-lose-with-radix-4) followed the view. | |
| no callback over 50 ms | 430 ms with 400,000 patches on one node | walks over all patches | limits on record groups and on the walk of a tile table |
| ThreadSanitizer with kills, regrids and loans, and digests with 128 workers | No report in `tests/test_sanitized_cluster.py`, nor in 3 pinned runs with 2 kills each. All digests were equal. | | |

The rows of the node lock, the 5 us tasks and the callbacks were not measured again for release 0.2. [many-core-time.md](many-core-time.md) has the limits of the suite's light cases.
