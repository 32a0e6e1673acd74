# One archive writer for running and stopped clusters

## The problem

A cluster with a quorum archived through `Archiver` and `ArchiveSteps`. Nodes that exited without one used a second writer, `OfflineArchiver`
(475 lines of blocking file system calls), which the simulator could not run. Three losses came from that, each shown on real processes:

| loss | cause |
|---|---|
| After the stop of a paused run, the next job deleted a consumer's unread steps. | Only the first writer knew of consumers. |
| A resume deleted the step of such a stop. | Only the node that restarted the log read its `unarchived.step`, and that can be the node that had died. |
| `stop` named a step whose commit was on 2 disks. | The acknowledged step was not protected from `--keep-last`, so the last logged one was named instead. |

Reading the code showed three more, which no user had reported. A node whose contribution stayed incomplete wrote no mark at all. A failed read
of a data directory looked like a record that another node holds. And a node with a shorter log contributed to a later step only if that step's
directory appeared within its 1 s sleep.

## The design

`ArchiveWriter` has the manifests, the inspection, the ownership checks of a step, the exclusive publication and the outcome. It sees the archive as a
`Disk`, and the run as an `ArchiveSource`. `write_part` and `write_consumer_positions` are the only writers of their files, and
`RetentionState::is_kept` is the only statement of the kept-step rule.

| | running cluster | stopped nodes |
|---|---|---|
| decides the jobs | `Archiver`, on the root | `StoppedArchiver`, on each node or in `run` |
| `Disk` | the delegate's mount, through messages | its own mount |
| `ArchiveSource` | `ClusterSource`: a request down the tree | `StoppedSource`: its disks, and `Contributions` |

The two schedulers stay apart. `Archiver` is mostly about releases, audits and probes, which need a log.

### Stopped nodes agree through files, without a clock

- **Whose log counts.** Each node writes a *stop record*: its log position, variables and last commits. It merges all records of the run, acts on the
  result, and lists them again before it exits. So a stale node cannot leave an old consumer position behind a newer one.
- **Who publishes.** Any node that sees a whole step, through an exclusive create. The last node to contribute always does.
- **A later node with a longer log.** Only voters log unacknowledged commits, and the other nodes may be gone by the time a voter stops. So each node
  also contributes the steps that it has computed beyond its acknowledged one.

| option for finding the contributions | why not |
|---|---|
| One per node, and a sleep before the last one reads them all (the old way). | It depends on timing, and stores all 3 copies of each record. |
| Numbered slots, each an exclusive create with the sum of all earlier ones. It needs no listing. | Nodes stop at the same time, so n nodes need about n²/2 failed creates and n syncs in sequence. Estimated, not built. |
| Names from the member table, without a listing. | Each node probes n names, and a backlog spans several member tables. |
| **One per segment, named by its record count and digest.** | Chosen. The 3 holders write it once, and one listing of the step's directory tells, from the names alone, whether the step can be whole. |

So a listing remains, through `Disk`, but it only finds files. It elects nobody.

For the later node I first planned a grace period in which a node polls for later records. That is the old sleep with another name, and no checker
could have demanded the step. The speculative contributions cost disk space instead: up to the computation's window of 2 commits and 6 steps, left
without a manifest if no log has them. Backpressure keeps the window short when steps are large. The measured stops below left none.

### Marks

A node that exits without a log writes its last acknowledged and its last logged step to `unarchived.step` before anything else, whether or not the
archive works. An earlier entry rejected that, because a hung disk would keep the records from the archive. The write now has the timeout
`Timeouts::sync`. Every join carries the marks. The coordinator logs them directly before the epoch that admits the node, which voids any
pending retention update of the root that lacks them.

That alone does not help a node that joins late: with `--keep-last 1` the step is gone within a second. Retention cannot wait for nodes that may
never return. So a resume also keeps its own first step whenever the former invocation logged no end and some of its nodes are absent. The earlier
objection, that each crash would add a step to the archive, now applies only to crashes that lose nodes.

That still lost an acknowledged step a few commits earlier, if all marked nodes joined late: see [kept steps](kept-steps.md).

### The step that `stop` names

The earlier entry showed that no single step is both acknowledged and the step of the resume, and concluded that the bug was unfixable. The wrong
assumption was that only one step can be protected. `stop` now names the acknowledged step, and the marks keep both. Offline readers apply the marks
as well, so this holds without an archive.

After a crash, a node's commit history lags by up to 1.5 s, and retention may have deleted its last step. `find_retained_step` raises the
acknowledged step to the first commit after the logged horizon, which the root had seen acknowledged. That case has no test of its own.

## The fault campaign

`fault_campaign --paused-stop` kills nodes until the run pauses, stops the others up to 60 s apart, and runs the production `StoppedArchiver` on each.
Meanwhile archivers are killed, mounts vanish or turn read-only, the archive fills, fails or hangs, and reads of either directory fail. Then it resumes,
in half of the eligible seeds with the marked nodes 60 s late. The checker demands every kept step that the successful nodes hold together, and the exact consumers.

My first scenario made the victims' log writes fail, to get unacknowledged commits. It passed 600 seeds, but the planted faults showed that it rarely
produced one. The scenario now kills the victims at the event at which a survivor logs one.

| planted fault | failing seeds of 200: first scenario | now |
|---|---|---|
| The consumers are omitted. | 54 | 60 |
| Other nodes' records are ignored. | 1 | 15 |
| No speculative contributions. | 0 | 9 |
| A read error counts as absence. | 4 | 4 |
| A second publisher deletes the shared parts. | 3 | 8 |
| The joiners' marks are ignored. | 2 | 37 |
| Absent nodes are assumed to have no marks. | detected, not counted | 13 |

Without a planted fault, 1 of 3,800 seeds failed. Seed 11934 showed that I had limited the speculative contributions to 10 attempts, to spare a node the
wait for steps that may not exist. An outage outlasted them, and a voter's last step stayed incomplete. They are now retried as long as any other
write. The next 2,500 seeds found two more faults of mine. In seed 20426 a node whose stop record had failed went on to publish a step, which the others
took for another job's. A node now publishes only once it has listed its own record. In seed 20780 nodes without any commit skipped the archive, although a voter
had logged the first one. After those fixes, 3,000 new seeds passed.

The simulated disk had treated an exclusive create as a replacement, and now refuses an existing file.

## Costs

Real processes on a machine with a load of 50 to 110 on 32 cores, from the stop signal to the last exit, of which 3 s are the wait for the log.
Three alternating runs each, with a step of 2.7 MB (3 nodes) or 3.5 MB (4 nodes).

| | before | after |
|---|---|---|
| 2 survivors of 3: time | 3.54 to 3.62 s | 3.84 to 4.04 s |
| the same on tmpfs | 3.46 to 3.56 s | 3.69 to 3.82 s |
| 2 survivors of 3: archive | 5.4 MB | 2.7, 2.7 and 5.4 MB |
| 2 survivors of 4: time | 4.57 to 4.63 s | 4.03 to 4.05 s |
| 2 survivors of 4: archive | 5.0 to 5.3 MB | 3.5 MB |

I did not find where the additional 0.1 to 0.5 s of the first case goes. Two nodes that each hold the whole step still both write it, and the loser's part stays if
its create, and not its check, finds the manifest. A running cluster does one more read at a node's start and one at the end of the run, and nothing more per step.

The change adds code, where the review had estimated 500 lines fewer: the stop records, the retries and the timeouts are now explicit and asynchronous.
