# Restarting the log from disks

## Problem

Raft servers are incarnations, so a group ends when a majority restarts. The design also left one stall open: two
voters lost during an uncommitted promotion. Founding, resuming, a power loss and a lost quorum must never fork the
history or lose an acknowledged commit, also with 2 disks empty or stale.

## One protocol for all of them

A *generation* is one Raft group. The root of a tree without a coordinator collects log positions, asks the last
configuration's voters to promise a higher generation, and makes the latest log the new group's snapshot.

The first sketch let the root choose fresh voters. That needs a second phase that records the choice on the old voters,
and an incomplete one shrinks the set of disks that the next attempt depends on. Instead the new group has the *same
voter positions*, with dead ids for the missing ones. A majority of the new group is then a majority of the old one, so
Raft's first commit is the second phase. The ordinary voter replacement cleans up afterwards.

The open stall ends in the same way as any lost quorum: when enough of the disks return.

## Which disks suffice

"Any 3 of the voters' disks" is safe against 2 stale ones, but a voter that was replaced during a partition is stale
without any disk fault. Two such voters and one wiped node would fork the run, if the wiped node counted. So:

- an empty disk counts only if all voters are present;
- with voters missing, the root waits 5 s if they refuse connections, and 30 s if they are silent.

This is not airtight. Two cut-off voters, a third with a rolled-back disk and 30 s of partition can still fork. It can't
be told apart from a power loss after which two machines stay down, which must resume.

## What testing found

| symptom | cause | fix |
|---|---|---|
| A wiped founder and 2 new nodes founded a second run within milliseconds. | The coordinator's announcement had not arrived yet. | It is sent on every tick, and the founder listens for 0.7 s. Every new run pays that. |
| The same in the fault campaign, with the run's last disk on another `--join` address and no coordinator. | Nobody asked that node. | The founder asks the join addresses first. |
| A new voter never caught up after its disk had failed once. | An unrelated write of the log file made the retry look unnecessary. | The retry is unconditional. |
| A configuration of only 2 distinct disks. | With two dead voters, the coordinator removed the one whose successor had *not* been added. | A superseded incarnation is removed first. |
| No quorum for ever, after a power loss during the first epoch. | Voters that had no log yet counted as empty disks. | A voter's disk counts by its id. |
| All non-voters restarted after 3 voters had died, and lost their finished work. | The coordinator had appended an eviction that was never acknowledged, so nobody had seen the log's last epoch. | Survivors may skip epochs that committed nothing. |
| 3 live nodes paused for ever, 1 seed in 40,000 of the fault campaign. | One had been evicted. It could learn that only from an acknowledged entry, and acknowledgements needed a third voter. | A paused coordinator announces who remains. |
| A node exited as part of another run, 1 in 23,000 random-fault seeds. | Only its disk had the first epoch of an interrupted founding. | A run without a commit yields to a running one. |

## The commit history

The ledger keeps a commit until every voter has reported it synced in its history file. So a snapshot is
self-contained, a new voter needs no history before it votes, and the files are written every 1.5 s, off the commit
path. On 5 real nodes over 60,000 steps at about 900 a second, `control.log` was between 0.4 and 1.4 MB at each of 6
samples, and the resident sets between 20 and 24 MB.

`nudge recover` only marks a disk. Rewriting the log offline was rejected: with the disks on different hosts, the
command sees one of them, and its result would outrank a newer log elsewhere.
