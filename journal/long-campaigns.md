# Long campaigns

The question was what breaks or grows in a million steps and many jobs. [The figures](release-0.1-figures.md#a-million-steps) are those of release 0.1.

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
