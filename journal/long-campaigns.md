# Long campaigns

The question was what breaks or grows in a million steps and many jobs. The figures of release 0.2 come first, and
the later sections are about [those of 0.1](release-0.1-figures.md#a-million-steps).

## Release 0.2

All runs are of `benchmarks/soak.py`, on 4 to 6 cores of a 32-core virtual machine at a load average of 100 to 270. So
rates and gaps say little about speed. In each, every digest equals the reference's and `verify` accepts the archive.
This is the default run on ext4, at 8971b422, with 50 kills:

| steps | nodes | after | restart, s | reprint, s | stop, s | steps/s | longest gap, s | RSS early, MiB | RSS late, MiB | descriptors | threads | segments, MiB | history, MiB | other files, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1-100004 | 3 |  | 0.17 | 0.17 | 2.17 | 572 | 0.85 | 40 | 45 | 42 | 7 | 0.7 | 13.3 | 0.3 |
| 100005-200000 | 5 | SIGTERM | 0.45 | 1.34 | 0.01 | 294 | 0.82 | 40 | 40 | 39 | 7 | 0.0 | 29.4 | 0.4 |
| 200001-300004 | 4 | SIGKILL | 1.56 | 3.30 | 2.53 | 424 | 0.90 | 36 | 39 | 39 | 7 | 0.0 | 45.4 | 0.5 |
| 300005-400008 | 3 | disk loss | 0.38 | 4.34 | 2.29 | 629 | 0.79 | 39 | 42 | 52 | 7 | 4.2 | 61.4 | 1.5 |
| 400009-500012 | 3 | SIGTERM | 0.69 | 4.19 | 0.02 | 420 | 0.74 | 38 | 42 | 54 | 7 | 4.5 | 77.4 | 0.5 |
| 500013-600008 | 5 | SIGKILL | 2.31 | 7.69 | 2.47 | 228 | 1.46 | 39 | 43 | 38 | 7 | 0.0 | 93.4 | 0.3 |
| 600009-700020 | 4 | disk loss | 0.50 | 15.40 | 2.27 | 420 | 1.39 | 39 | 42 | 52 | 7 | 2.9 | 109.4 | 0.5 |
| 700021-800007 | 3 | SIGTERM | 0.70 | 4.37 | 0.01 | 602 | 1.71 | 40 | 41 | 49 | 7 | 3.2 | 125.5 | 0.3 |
| 800008-900004 | 3 | SIGKILL | 1.29 | 6.62 | 2.83 | 670 | 0.89 | 40 | 41 | 43 | 7 | 0.9 | 141.5 | 0.5 |
| 900005-1000000 | 5 | disk loss | 0.53 | 10.56 | 4.73 | 514 | 0.36 | 37 | 40 | 39 | 7 | 0.0 | 157.5 | 0.1 |

A job of 100,000 steps is too short to show a slow leak, and one-worker nodes have no link threads. These runs, with data
in RAM, cover both. *Private* is the first node's resident memory without shared and mapped pages.

| program and options | steps | kills | private MiB, at a fifth of the job and at its end | most descriptors | longest gap, s |
|---|---|---|---|---|---|
| `--jobs 1`, 3b5c6a5b | 1,000,000 | 99 | 24.1, 25.3 | 57 | 0.79 |
| `--workers 4 --tcp --scale 4 --cost-scale 0.01 --jobs 4`, 3b5c6a5b | 200,000 | 80 | 20.7 to 26.9, 26.1 to 27.6 | 54 | 0.67 |
| `neutrals`, `--workers 4 --tcp --jobs 1` | 200,000 | 39 | 29.5, 30.5 | 59 | 0.81 |
| `blob`, the same | 40,000 | 39 | 28.0, 32.0 | 50 | 1.05 |
| `--jobs 1`, a kill every 200 steps | 120,000 and 160,000 | 599 and 799 | | | 8.4 and 6.6 |

**Memory.** The resident size rises in steps that become rarer, by 1.2 MiB over the last 800,000 steps. To tell a leak
from a high-water mark, a preloaded thread recorded the least live heap (`mallinfo2`) of each 10 s. It had no trend over
599 kills (4.1 to 7.4 MiB), nor over 5,000 archived steps (3.7 to 4.3 MiB). Over 600,000 steps it varied from 3.9 to
8.3 MiB, with a mean 0.7 MiB higher in the second half. So a growth of up to 2 bytes a step is not excluded: 5 MB in a
campaign of 2.6 million steps. A node takes about 13 MiB more than in 0.1.

**Descriptors** vary with the caches of open segments and commit files, which are bounded.

**The gaps of the last row** were [a bug](bugs/membership/stale-join-request.md), which is fixed. Two further gaps of 4.7 s
followed kills of 2 of the 3 voters within 0.2 s, after which the log restarts.

**Restart time looked linear again.** A first million steps, at 3b5c6a5b, gave restarts from 0.7 s up to 4.7 s. The soak
polled `status`, which now waits up to 3 s for the count of copies, and that count includes the history. `watch --from`
saw the first new commit after 0.2 to 0.8 s at step 690,000, so the soak uses that now. While empty disks import that
history, steps of 1 ms take 3 to 16 ms for 5 s or more, with gaps of at most 0.12 s.

Three things grow with the step count, and were left so:

- The history, by 165 bytes a step on each node, as in 0.1.
- The reprint, by 6 to 29 s per million steps under this load. The nodes compute meanwhile.
- `status --archive` without running nodes reads every manifest, to report damaged steps: 0.4 s and 200 MB for 670,000
  steps in RAM, and 0.3 s at d32fc89. `campaign.sbatch` calls it a few times per job. A file server was not tested.

### Commands and the archive

Three alternating runs of `command_times.py` and `storage_load.py archive` on an idle 32-core AMD EPYC virtual machine.
Medians in seconds, for 400 and 4,000 root patches:

| command | d32fc89 | 3b5c6a5b |
|---|---|---|
| `reference`, 6 steps | 0.15, 1.63 | 0.17, 1.47 |
| `run`: start, step 1, exit | 0.21, 0.54 | 0.22, 0.45 |
| `run`: resume, one step, exit | 0.68, 0.99 | 0.70, 0.83 |
| `watch`, stopped | 0.01, 0.01 | 0.02, 0.02 |
| `verify` | 0.15, 1.60 | 0.14, 1.15 |
| `status`, stopped | 0.02, 0.13 | 0.03, 0.09 |
| `status`, running | 0.02, 0.04 | 0.02, 0.03 |
| `export`, stopped | 0.06, 0.52 | 0.04, 0.16 |
| `export`, running | 0.09, 0.55 | 0.08, 0.44 |
| repair after a node's loss | 2.4, 15.3 | 1.5, 13.2 |

The small resume took 0.20 s in 0.1, on another day. The cause was not sought.

| lost time, `campaign.toml` on 24 nodes | d32fc89 | 3b5c6a5b |
|---|---|---|
| no archive | 3.9, 5.1, 5.6% | 5.9, 6.9, 5.6% |
| archive | 4.4, 6.6, 6.7% | 4.9, 5.5, 5.6% |

The archive's cost is within the noise. In five of the six rounds the virtual CPUs waited 7 to 22 s for the host's, and
the exception is the first of d32fc89.

## The rate of very short steps: no change

On a loaded machine the first run made 535 steps a second on ext4 and 1,680 on tmpfs, so the guess was that the window
of 8 steps against the latency of the syncs was the limit. We tried a window of 80 ms (8 to 64 steps), with flush groups
of a quarter of it. Seconds for 3,000 steps, alternately, at a load average of 45:

| window | wall time | share of it waiting for storage |
|---|---|---|
| 8 steps | 6.39, 3.64, 3.85, 3.43, 2.60 | 11 to 26% |
| 80 ms | 3.29, 5.97, 3.23, 3.40, 1.93 | 1 to 13% |

The second build also had a few unrelated commits. The wait fell, but the gain was within the noise, and the median
commit gap tripled. It applies only to steps under 10 ms, so it was dropped. The soak ran at 517 to 1,954 steps a second
with the fixed window.

## Restart time looked linear

The first soak, on tmpfs, timed a restart up to the first new line from `run`: 0.8 s at step 100,000 and 8.2 s at step
900,000. The nodes' logs showed a resume from an archive of 501,000 steps committing after 0.8 s. The rest was `run`
printing the history again, behind the import of that history. The soak now times the two separately. The history itself
grows by 165 bytes a step on every node. It was left so, because any node may have to serve any step.

## A full archive hung the job

The archiver gave up after 3 attempts and reported a failure, and its simulated test passed. On real processes, with a
16 KiB tmpfs as the archive, the job never ended: the log ignores a second outcome, the run had already finished, and the
nodes went on waiting for the archive. The test's fake control plane did not have that rule. It has it now.

Letting any failure replace a finish would have been the smaller change, but a task beyond the stopping step could then
fail a job that had stopped correctly. Only the archive's failure replaces it.

## The report missed a storage bottleneck

With 1 MiB rewritten per 20 ms task, 4 nodes lost 24% while no worker waited for storage, so `is_storage_bottleneck` was
false. The time went to copying: about 1.5 ns of CPU time outside tasks per stored byte. The report now adds the
replicated bytes times the link's measured CPU cost per byte. That gives 16 to 18 of the 27 points lost on an idle
machine; the disk thread and hashing are not counted.

## Storage against the disk

24 nodes on one disk reached 53 to 82% of a 4 GiB `dd` probe in runs of 24 steps. We suspected deletion, as the file
system is mounted with `discard`. In runs of 12 steps, `--keep-last 2` stored 1.66, 1.66 and 1.56 GB/s, and no retention
1.65, 2.78 and 1.68 GB/s, while 14 GB of `dd` gave 1.80, 1.81 and 1.49 GB/s. Six nodes stored 2.1 to 2.7 GB/s, more than
`dd`. The virtual disk varies more than the effect, so the cause is not established and nothing was changed.
