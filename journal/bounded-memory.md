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

## Checkpoints

A checkpoint could have been a flagged commit, but then every reader of the history would have to skip it. As a control variable it is invisible to them,
and changes no control file format. It accumulates the reductions and work counts, so the next commit is the same as without it.

- The root proposes one only after the census. A member that began the epoch late could otherwise read a newer checkpoint than the others.
- Repair ignores checkpoints, which live for seconds to minutes. If one is lost, all nodes restart from the commit. That takes 3 lost copies, and is the only rollback.
- A resumed run discards the checkpoint: users expect it to continue from the step that was acknowledged.

The fault campaign gives a third of its seeds checkpoints, and a third a tiny spill limit. The first 2,800 seeds passed. With spilling added, seed 971 hung: the writer had
forgotten a checkpoint's still empty segment at a new epoch, while its unchanged chunks were being fetched.
