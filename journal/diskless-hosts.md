# Diskless hosts

**Problem.** Many clusters have no local disks. Data directories in RAM worked, but `status` called them a mistake, the memory budget ignored them, spilled messages were copied from RAM to RAM, and the archive
followed step numbers. So nothing bounded the time that a loss of all power would cost.

## Archiving by the clock

| option | verdict |
|---|---|
| Derive a `--keep-every` from the measured step time. | Every change adds a period to the retention state, and a refining mesh changes the step time all along. |
| Keep a future step, so that writers give it its own segment. | The root cannot know which step commits after its entry. |
| **The root logs the newest committed step as an end step.** | Chosen. Retention, the release, offline readers and the archiver of a stopped run already handle those. |

The step enters the same log entry as the horizon, and the root repeats it in each entry until it has seen it. So no entry can drop the step without keeping it. The archiver starts no job in between, because the holders refuse
to read a step that their own log has not kept. The step shares a segment with others, which therefore stay until it is released.

No step is kept while the archive has a backlog. Otherwise an outage of the file system would fill the hosts' memory and stop the run. The first test expected three archived steps under faults, and one seed unmounted the
archive for the whole run, which showed this rule at work.

The list of kept steps is irregular now, and grows by one number per interval, in the log and in each manifest. At 10 minutes that is 4,320 numbers in 30 days. Very short intervals in long runs were not measured.

## Memory

The design refused a run without `--keep-last`. That would break every short run on a machine whose `/tmp` is a tmpfs, and the disk forecast already warns. It also made `SpillFiles` report congestion, but only a commit
releases retained messages, and a congested node computes none. So they stayed in the process, until [extra checkpoints](retention-in-memory.md) bounded them.

The default budget divides the memory by `3 + 3 * (keep_last + 4)`: a segment holds up to 3 steps, and about 2 are uncommitted. That is a count, not a measurement. A `node` that resumes without naming `--keep-last` computes its
budget before it has read the stored value, and takes 0.
