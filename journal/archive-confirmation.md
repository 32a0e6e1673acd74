# Confirming the archive before deleting a step

## The problem

Release 0.1 logged one number, `archived`, when a manifest was written, and the nodes deleted by it for ever after.
An audit lost kept steps with exit code 0 and an approving `verify`:

| input | 0.1 | now |
|---|---|---|
| 4 nodes, the archive unmounted for 6 s | The steps of that time go to the mount point and are deleted from the nodes. No warning. | All are in the archive. 3 warnings. |
| The archive restored from an older backup, then a resume | The horizon passes steps that the log calls archived. | They are written again, end steps included. |
| 6 nodes, one read-only mount | Nothing is archived, and all nodes exit with 1. | Steps 50 to 392 are archived, exit code 75, and `status` names the node. |
| Read-only for 5 s at the stop signal | Exit code 1 after 2 s. | Exit code 75 after 6.1 s. |

## When to trust the archive

| option | result |
|---|---|
| Keep `archived`, and hold the horizon back until a step is confirmed | Rejected on paper: a hanging archive would stop the deletion of every step, not only of the kept ones. |
| Count the read-back of the write as the confirmation if the release follows at once | Rejected on paper: it saves one read, but the directory can change between the parts and the manifest, and it is a second path to test. |
| Let `archived` mean *released*: never above the horizon, and advanced only by a job that has just read every byte | Chosen. A 40 TB campaign reads 40 TB more, which is 15 MB/s over 30 days for the whole cluster. |

The extra checks show only when tiny steps are all archived. For 200 steps of `tests/small.toml` on 3 nodes of a busy machine, in three
alternating runs of 0.1 and an `-O1` build, `--keep-every 50` took 1.4, 1.4 and 2.3 s against 1.4, 2.5 and 2.2 s, and `--keep-every 1`
2.1, 1.6 and 2.3 s against 2.5, 3.4 and 4.6 s. Jobs handle one step at a time; batching them is the next gain. Keeping a part open cut
the calls for a 64 MiB step on 3 nodes from 33 `mkdir`, 102 `openat` and 68 `fsync` to 3, 21 and 8.

The step at which an invocation ends was not periodic, so the horizon dropped it whatever the archive held. It is now in
`end_steps` until its release. A 0.1 state with `archived` above the horizon is read as not yet released.

## Which directory is the archive

A check for `run.identity` stops the writes to an empty mount point while the nodes run. It cannot decide a resume: the
nodes see an empty directory, which is either unmounted or lost for good.

- Refusing it makes a lost archive fatal, and 0.1 documented that the same command fills it again.
- Accepting it is the original fault, one invocation later.
- An option to accept it would stay in job scripts and then accept everything.

So the directory is filled, but releases nothing until someone deletes `unconfirmed.txt`. The mark lives in the directory
that it describes, so it vanishes when the real archive is mounted over it. A stale copy has `run.identity`, so the same mark
is set if the newest released step is missing. The cost: an unread warning ends in full disks and a pause.

A first version let the root create `run.identity` wherever it saw none. With the root's mount missing from the start, the
test of all pairs of bad mounts left that file in the mount point, after which the probe called the mount healthy. A new
identity is now withdrawn unless most members see it.

A second version restored a missing `run.identity` if the directory had a known step's manifest. The campaign broke that in 1 of its first
400 seeds: an unmount just before a manifest's rename left it in the mount point, which then passed for the archive, and the step was
lost. A manifest without the identity file now proves nothing.

Checking the identity only after the read-back failed in 1 of 5,000 seeds: a whole step was written and read back during an outage of
15 ms, and the check saw the remounted archive. It now also precedes every inspection.

## Bad mounts

Excluding the failing part writer was not enough: the root wrote the manifests, and its mount is as likely to fail as any.
Its file operations now run on a delegate, which changes after each failure.

The periodic write probe removes a file that does not exist. That fails on a read-only mount and changes nothing on the file
server, whereas creating a file costs two syncs per node. It misses quotas and permissions, so a node whose last write has
failed probes with a real file.

A hanging mount still costs one timeout of 60 s. A shorter one for probes would exclude every node of a slow file system.

The nodes waited 30 s for missing records at the end. In 1 of 15,000 seeds, 4 of 7 nodes were cut off for 33 s, and the invocation failed
3 s after the network had healed, before they had rejoined. The wait is now 90 s. It does not follow `--wall-time`, because a step that
is lost for good would hold the allocation for hours.

## Damaged manifests

One changed byte in the oldest manifest stopped the commit history for good, since that has no gaps, and so the log's recent
commits were never trimmed. A second file per step would double the metadata operations. Instead each manifest repeats the
new commits of the one before it, which format 1 already allowed. For 0.1's archives and for two damaged neighbours, a
placeholder commit with no patches covers the lost range. Pointing the next commit's `previous_step` across the gap would
have been simpler, but clients would have skipped steps silently.

The history stalled in the same way if the importing node died before another had copied it. The first voter now reads the
archive when 16 requests to peers have failed.

## The corrupt copies of a faultless run

`verify` reported "483 corrupt record copies" for step 20 after `--keep-every 10 --archive A`. The first guess, that it took
part files for node copies, was wrong: the copies were real. Steps 10 and 20 shared an open segment. Its replicas deleted it
at the release of step 10, and the writer appended step 20, with references to chunks that were gone. The replicas refused to
acknowledge, so the step was written again and was safe, but the file with the hole stayed. With an archive, such a segment
is now closed when its step commits.

## Without a quorum

A 3-node batch job that lost one node could not archive at its stop, although both survivors had every record. Each node now
writes what it has after its cluster has ended. With 4 nodes and 2 lost, neither survivor need have the whole step, so parts are
combined through contribution files. Only a node that sees no later contribution for 1 s reads them all, which avoids
quadratic reads. Survivors may know different last steps, so each also contributes to the steps of the others.
