# Bounding the retained messages

**Problem.** A node keeps what it has sent until the next commit. Euler with 10 MB of state per node took 650 MiB at `--commit-interval 100`, and a step with
many solver rounds has no commit in between at all.

## Options

16 nodes of one 32-core machine, `--commit-interval 100`, 200 steps of `nudge_flux_euler` and 800 of `nudge_heat`. Three alternating rounds, with equal digests.

| | Euler, ms a step | peak MiB | heat, ms a step | peak MiB |
|---|---|---|---|---|
| everything in memory | 64.8, 64.2, 57.8 | 653 to 674 | 5.8, 5.7, 5.3 | 117 to 142 |
| spilling | 68.9, 64.4, 63.4 | 153 to 186 | 5.5, 5.8, 5.4 | 100 to 111 |
| a checkpoint every 10 steps (heat: 50) | 64.8, 64.0, 59.5 | 148 to 178 | 5.7, 6.0, 5.7 | 101 to 116 |

Spilling cost Euler 0 to 10% in a round, and checkpoints 0 to 3%. Half of the cores were free for the disk threads, so a full machine will pay more for both.

**Chosen: spill by bytes, and checkpoint every 256 steps at most.** On separate machines a checkpoint costs what a commit does, 215 ms for Euler, while spilling uses no link.
Only spilling works within a step, and it needs no agreement between nodes. It leaves the files and the bookkeeping per patch and step growing with the interval, and so does
the work that a crash repeats. Rare checkpoints bound those three. Their steps follow from the commit interval, so no node has to announce one.

## Spilling

The files go through the page cache, unsynced, and are overwritten after each commit. They have their own thread, because the disk thread may wait for a commit's sync
for longer than 8 MiB of halos take to produce. The newest part is spilled, not the oldest, because it is still in the cache.

Sending all files again at the start of an epoch would only move them into the recipient's memory. So a sender offers each part, and the recipients answer when they have
reached its first step. Survivors used to keep the repeated messages of finished activations until the commit, and now drop them. A contribution to a reduction
within the step is dropped once its result is known, since a new epoch spreads the results.

## Replaying only what is missing

At first every node sent all its retained messages again in each epoch. On 200 machines, 22 to 33 steps after the last commit of `light_kernel`, the steps
with new epochs took 4 to 18 s instead of 0.55. Over 11 epochs each node replayed 1.4 GB, nearly all to nodes that had it.

| option | outcome |
|---|---|
| The recipient names its oldest unfinished step. | Unsound: a state for an older step may still be on its way to it. |
| The root derives a finished step from surveys or reductions. | Unsound: tiles that a lost node had given away are run again behind both. |
| The recipient confirms the parts that have arrived (`DeliveryTracker`). | Chosen. It costs 16 bytes a batch, 8 a retained message, and a message per peer and epoch. |

With one of 7 simulated nodes killed at step 25 of 60, the routed bytes fell from 2.0 times those of an undisturbed run to under 1.1 times.

## Checkpoints

A checkpoint could have been a flagged commit, but then every reader of the history would have to skip it. As a control variable it is invisible to them,
and changes no control file format. It accumulates the reductions and work counts, so the next commit is the same as without it.

- The root proposes one only after the census. A member that began the epoch late could otherwise read a newer checkpoint than the others.
- Repair ignores checkpoints, which live for seconds to minutes. If one is lost, all nodes restart from the commit. That takes 3 lost copies, and is the only rollback.
- A resumed run discards the checkpoint: users expect it to continue from the step that was acknowledged.

The fault campaign gives a third of its seeds checkpoints, and a third a tiny spill limit. The first 2,800 seeds passed. With spilling added, seed 971 hung: the writer had
forgotten a checkpoint's still empty segment at a new epoch, while its unchanged chunks were being fetched.

## The memory of a recovery

Peak resident MiB of the largest node, on one busy machine, with under 1 MiB of fields per node. Euler has 6 nodes and `--commit-interval 250`, and loses 2.
The solver is one step of 800 rounds with wide halos on 4 nodes, and loses 1; the last two rows have 1,800 rounds.

| | Euler | solver |
|---|---|---|
| before | 243 | 617 |
| all parts are replayed under flow control, and repeated messages of earlier stages are dropped | 66 | 96 to 201 |
| a pending batch is sent at 4 MiB | 59 | 70 to 306 |
| repeated messages from the same node are dropped too | | 67, 68 |

- The parts in memory were sent at once, in batches that one kept message held alive. Offers by step also cannot pace a single long step. A recipient now copies each
  replayed payload, counts the bytes that no task has used, and answers an offer only below its limit. A stall raises that limit, so no order of messages can deadlock.
- A survivor in the same step kept every repeated message as one for a later stage.
- The last cause took three wrong guesses: the raised limit, heap fragmentation, and unsent batches, whose bound stayed. `heaptrack` blamed the replay's copies,
  because a worker's buffer cache reuses them for the messages that it sends.

A patch also kept the 16-byte name of each message of its step, to find a reused tag: 830 bytes a round with 26 neighbors. Rounds now share patterns of names.

## The memory of a healthy run

`nudge_flux_euler` with 10 MiB a node took 197 to 209 MiB on 16 nodes. A third was shared memory, which counts at both ends of a link, and so has four windows of copies.
The window fell from 14 to 5 MiB, the records that may await their commit from 34 MiB to a compressed step plus 12, and the messages in memory from 42 to 18 MiB.
Together they give 129 and 135 MiB, and 217 MiB with 40 MiB a node. They were not measured apart. Sending a link's first bursts through the socket saved about 10 MiB, and was not kept.

## Spilling without the page cache

On the one-core virtual machines, new pages of the page cache are expensive, and a direct write of 1 MiB takes 1 to 4 ms, mostly of waiting. Uniform Euler on 12 of them, without commits, took 240 ms a step
through the cache and 215 ms directly; `light_kernel` took 410 and 443 against 425 and 406. Many nodes with fast kernels would saturate one disk, though, and rewrite their cached pages
cheaply. So a node switches to the cache for good once its direct writes exceed an eighth of the time.

That switch comes too late for short runs. Seconds on 16 nodes of an idle machine, medians of 3 alternating runs with every 100th step committed:

| | heat, 32^3 | heat, 16^3 | Euler | refined Euler |
|---|---|---|---|---|
| 6ca6172 | 3.36 | 3.29 | 7.53 | 4.06 |
| 9cad507 | 2.93 | 2.86 | 5.99 | 3.69 |
| the same, always through the cache | 2.47 | 2.65 | 6.26 | 3.47 |
| the same, without spilling | 2.69 | 2.76 | 5.05 | 3.40 |

## Peak memory against the bound

This table gives the peak resident memory of the largest of 16 nodes in three runs, with shared memory counted at both
ends. It was measured at commit 321335c, on a busy 32-core virtual machine with one disk. 

| program | state per node | `--commit-interval` | steps | peak memory, MiB | bound, MiB |
|---|---|---|---|---|---|
| `nudge_flux_euler`, compressed 2.2 to 2.5x | 10 MiB | 1 | 24 | 134 to 143 | 150 |
| `nudge_flux_euler` | 10 MiB | 100 | 200 | 121 to 139 | 150 |
| `nudge_heat` | 8 MiB | 100 | 800 | 95 to 104 | 140 |
