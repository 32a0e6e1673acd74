# Stored settings, changed retention rules, and `prune`

## Problem

In 0.1 the node that started an invocation wrote its own options into the log. An audit lost steps in three ways, each with
exit code 0:

- The first node lacked `--keep-every 50`, which the other three had. Step 50 was deleted.
- A resume without its flags ran without the archive.
- A run ended at step 300 with `--keep-last 2 --keep-every 50`, and resumed with `--keep-every 200`. The new period applied
  from the logged horizon, 298, so step 300 was deleted. A new `--commit-interval` did the same to the `--keep-last` window,
  which was computed as N times the current interval.

`--policy`, `--audit-fraction` and `--archive` were not in the log at all.

## Where settings are resolved

| option | result |
|---|---|
| In the command line, from the node's own disk | Wrong when the first node's disk is empty or stale. Kept as a first guess, because the archive is opened before the node joins. |
| In the run identity | No resume could change them. |
| **When the invocation's first state is built, from the newest log** | Chosen. They are log variables, so the control file format is unchanged. |

A node whose guess of the policy, the audit fraction or the archive was wrong restarts its incarnation before its first view.
Replacing those three in a live node would have needed three mechanisms. The restart costs one more epoch, and only nodes
that could not guess pay it.

## Refusing founders that disagree

A union of all nodes' options has no answer for two policies. So the root's settings travel down the control tree, and a node
that conflicts withholds its join request. It exits only after 4 ticks, because a node that is being added may meet another
starting node before it finds the coordinator.

The first version still founded a run with the first node's options, in 1 of 2 tries of the audit's script. Join requests wait
5 ms for a batch, so one that was queued while the node was its own root left for the parent that it had adopted since. The
check now also guards the flush.

`--steps` is a compromise. Kept forever, `--steps 10` for a trial would stop the real run from ever continuing. Never kept, a
stopped `--steps 1000000` run would resume as finished. It is kept until it is reached.

## What a new rule may drop

Letting the former `--keep-last` window roll off under its own rule is consistent, but a user who lowers the value cannot tell
that from a deletion by the new rule. So a smaller window pins the former one. An unchanged window must keep rolling, or each
job of a campaign would leave N steps behind. Pinned steps are not periodic ones with period 1: those would count as archived,
and be deleted from the nodes without ever having been copied.

The fault campaign resumes with random new rules, and its checkers restate these rules without the code of retention. With the
preservation turned off, 6 of its first 300 seeds fail.

## Freeing the space

Segments are deleted whole, and one written under `--keep-every 50` holds steps 50, 100, 150 and 200. Thinning to 200 would
free nothing.

| option | why not |
|---|---|
| Punch holes | Later records refer to unchanged chunks in earlier batches, and repair and scrubbing treat a gap as corruption. |
| The writer rewrites and replicates the segment | Writers of old segments are long gone, and it would not work on a stopped cluster. |
| **Each holder rewrites its own copy** | Chosen. The new id is a hash of the old one and of the batches kept, so equal copies stay equal without a message. |

Holders with different prefixes get different ids. That only costs space, since repair triples each. A corrupt copy is the hard
case: once the others have compacted theirs, nothing can repair it. After a minute its holder keeps the intact records under a
random id.

Thinning 1,211 steps of a stopped 5-node run to every 50th took its directories from 2,331 MiB to 148 MiB in 4.3 s, in one run on a
busy machine.

A stopped cluster has no log to append to, and editing its log files offline would bypass the restart rule. The command leaves an
empty file named after its rule instead, and a node submits that to the log at the next start. Rules only accumulate, so the order
in which they arrive does not matter.

The archive is pruned only when it is named. Its stored path would have been convenient, but pruning a copy of a data directory
would then delete the original's results.
