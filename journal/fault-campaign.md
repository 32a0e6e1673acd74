# The fault campaign

**Problem.** The promises must hold under any mix of faults, and a real cluster takes seconds per fault.

## Decisions

**Faults are triggered by progress, not by time.** A run takes from milliseconds to minutes of virtual time, and the
interesting moments are microseconds wide. So a fault starts a random part of a commit gap after a chosen commit, just
after a new epoch, or just after the previous fault. Half of the seeds repeat only one to four kinds of fault.

**Small workloads, long virtual tasks.** With the stencil's random workloads as they were, a seed took about 150 ms of
CPU, much of it in a few large seeds. Redrawing workloads above an estimated 5,000 tasks, in 98% of seeds, gave about
60 ms. Task costs are multiplied by up to 300, which is nearly free and lets a 15 s fault end within the run.

**One process per seed**, so that a failed assertion or an endless loop costs one seed.

**Re-execution is checked per task.** A decorator of the application records which incarnation runs each task. A count
of re-executed tasks would need a bound that depends on the workload, and would have hidden single repeats.

## Bugs found

None gave a wrong digest or lost an acknowledged record.

| symptom | seeds | cause |
|---|---|---|
| Commits counted fewer tasks than the reference | 1 in 5 | Work on a node without a record in that commit was never reported. |
| The same again, after a later change | 1 in 170 | A step whose report waited for its reductions was released by the report of the next step. |
| Deadlock after two failures | 1 in 3,000 | A re-run's successor existed elsewhere and was dropped. Its holder then died, and the predecessor counted as finished. It is now kept as a snapshot. |
| Assertion, then an endless loop | 1 in 200, 1 in 5,000 | An evicted node learned of commits for steps that it was still computing. |
| Assertion under `barrier` | 1 in 1,000 | After a recovery, a patch started a task between the count and the repartition. |
| Paused for good, "no intact copy" | 1 in 10,000 | Unchanged chunks were fetched from a segment that had been archived and deleted. |
| Paused for good on 3 nodes | 1 in 3,000 | A restarted voter never finished catching up. |
| A paused node reported "recovering" | 1 in 5,000 | A partition on top of a shortage hid the reason. |
| A second run was founded | 1 in 35,000 | Two emptied disks and a new node did not wait for the one node that held the run. |
| A corrupt copy was never repaired | up to 1 in 5,000 | Scrubbing found it before its step committed, when audits did not cover it yet. |
| A drain stalled the run | 1 in 100,000 | The coordinator kept handing over to a dead voter, and each attempt blocked that voter's eviction. |
| Two pairs of nodes each waited for a third | 1 in 100,000 | The coordinator contacted only the first join address, which was gone for good. |
| An evicted node never rejoined | 1 in 70,000 | It kept following the coordinator, and did not learn of its eviction. |

The first fix for the deleted segment was wrong: it skipped old segments, but this one had been appended to after its
deletion. That was nearly missed, because a change to the scenario generator in the same build made the seed pass. A fix
is now replayed on the commit that failed.

## False alarms

- A node that has just started cannot know yet that the run is paused. The 20 s now restart whenever a node starts or
  stops.
- A new record may refer to an unchanged chunk that a fault had silently corrupted on one disk, and so has 2 intact
  copies until scrubbing finds it. The checker undoes injected damage before it counts, and separately requires that
  repair restores 3 real copies.

## What the harness may do for the system

Its first version avoided or repaired five situations. Each was then removed or narrowed, to see what it hid.

| allowance | what it hid | now |
|---|---|---|
| No fault could produce a third machine without the run. | A second run on empty disks, in 3 of 100,000 seeds. | Removed. See [founding-a-run.md](founding-a-run.md). |
| Nodes that were evicted after the last step were restarted. | They never rejoined, and the archive or repair waited for ever, in 9 of 100,000 seeds. | Removed. The node rejoins. |
| A failed archiving was excused if any fault was active at the end. | A partition of 6 s failed the run, because the archiver gave up on unreachable records after 2 s. | Only if the archive itself was full or failing. Unreachable records get 30 s. |
| After any machine was lost, `recover` ran on all nodes if they asked for it. | Nothing that was seen, but it would have excused any loss of the quorum. | Only if the disks show that the voters are lost, and on one node, as the manual says. |
| No machine is lost for good before the first commit. | | Kept. |

What remains is what `docs/reference/guarantees.md` lists as not guaranteed: a full or failing archive at the end, the loss of too
many voters, and missing `--join` addresses at a first start. In the first two, the harness does what the manual tells the
operator to do, and the run must then complete. It also gives an added node one `--join` address that still exists.

Without the allowances, the campaign also showed that a node of a finished invocation that had not exited made a resume
with more steps end at once, at the old step.

## What it missed

A drain never started on real processes, because the code compared two readings of the clock within one callback, where
the virtual clock stood still. In 70% of seeds each reading is now a nanosecond later than the one before.

## Result

| commit | seeds, each range used once | failures |
|---|---|---|
| 8c9d383 | 5,000,000 to 5,099,999 | 1 |
| dee2627 | 6,000,000 to 6,099,999 | 0, in 7 minutes on 12 cores |
| 077e81a | 7,000,000 to 7,099,999 | 0 |

In the failure, a node died before its admission was acknowledged, so nobody watched it. The two that remained counted three
members, blamed a disk for the pause, and gave no reason for 3 s after an election. The coordinator now probes such members.
The seed's replay is the same up to that eviction, and passes.

An earlier range, 1,000,000 to 1,099,999, passed at 5216adc, but with the allowances above and after it had guided the fixes.
