# The restart rule

This replaces "Which disks suffice" in [log-generations.md](log-generations.md).

## Problem

An audit of release 0.1 broke the log twice, with ordinary operations:

- **Fork.** Three founders were replaced one after another, and later returned to the running cluster: one with its old
  disk, two empty. They started a second history, whose higher generation could then absorb the first.
- **Rollback.** Two voters were replaced, and after a stop one bit flipped in the log of a third. Those three started
  first, and resumed at step 56 of 556.

Both have one cause. Raft's argument needs a majority of voters that *remember* what they synced. The old rule counted an
empty disk by its name, and a corrupt log by its disk id. It was designed for "2 stale disks", but every replaced voter is
a stale disk, and a 30-day campaign collects any number of them.

## Which disks count

| option | verdict |
|---|---|
| Longer waits | Rejected. The newer nodes can be late for any time. |
| Intact logs of a majority, and also 3 disks or all names | Rejected. It is safer against restored backups, but names decide safety, and 1 lost machine of 3 needs an operator. |
| Intact logs of a majority | Chosen. The cost is `recover` after 2 lost disks of 3 or 4. `run` sees all directories, and does that itself. |

Reading the code for other ways in which a disk forgets found five:

| where | fix |
|---|---|
| A restarted voter that was added again overwrote its log with the leader's older snapshot. | A node replaces its log only with one that names its own incarnation. |
| A node with a damaged log saved the state of any parent, also a stale one, and then looked intact. | The same rule. |
| A server dropped its log from memory when a later generation's leader first wrote to it. | It keeps the former log until it has a newer one. |
| A promise counted although it could not be synced. | It no longer counts. |
| An append that was queued behind a failed replacement overwrote the middle of the former file. | Appends wait for the replacement. |

## Damage or a torn append

| option | verdict |
|---|---|
| A bad record is damage if a good one follows | Rejected. It misses truncation and the last record, and a power loss can persist a later write without an earlier one. |
| Write the new size with each append | Rejected. Each torn append reads as damage, so one power loss can take a majority. |
| Sync the size before the entry is reported | Exact, but two syncs in series for each commit. Not built. |
| Write the *previous* synced size with each append | Chosen. Damage to the last append is missed only after a crash within 0.5 s of it, and the other voters have what was acknowledged. |

There are two marks, because one mark that is overwritten in place can tear. On 3 real nodes and 300 steps of
`tests/small.toml` under strace, 42 and 45 of 373 syncs of `control.log` carried only a mark. Those come from the tick, so
there are at most 2 a second on each voter. The effect on the step rate was not measured.

## Lineage

A higher generation number only says that a restart came later, not that it had the newer log. The state now lists the
step after which each generation began. A step and its generation identify a history, as an index and a term do in Raft.

The first design ended every node whose history had diverged. That would refuse the machines that return after a correct
`recover`, and a disk whose commit files are a moment ahead of its log looks diverged too. Steps are deterministic, so such a
node now joins once the cluster has all of its steps. A step count can stop a cluster or a restart, but never wins one.

## The model

`models/log_restart.pml`, with spin 6.5.2. The first version had 6.4 million states after 39 s and had not finished.
Sorting the interchangeable machines after each step made a complete search possible. Its first property was also wrong: an
old generation may acknowledge an entry late, if the new one has that entry.

| rule | machines, first voters | entries | disk faults | result | states |
|---|---|---|---|---|---|
| 0.1 | 5, 5 | 4 | none | holds | 26,279 |
| 0.1 | 4, 3 | 4 | 2 lost | **fork** | 120,202 |
| 0.1 | 5, 5 | 4 | 1 corrupt | **rollback** | 180,516 |
| new | 5, 5 | 4 | any 2 | holds | 1,751,709 |
| new | 5, 3 | 4 | any 2 | holds | 2,180,228 |

Searches with 5 entries did not finish in 60 s. The model takes a restart's promises as one step, and has no Raft elections.

## The campaign

100,000 seeds had missed both faults for three reasons: a replaced machine never returned, only 2 disks of a whole run ever
lost data, and the order checker compared each node only with itself, so a restart from an old step passed. It now also
requires that a node's epochs start after every step that was acknowledged before the node started.

`fault_campaign --turnover`, simulated, with the control plane of 0.1 and seeds 0 to 499:

| failure | seeds | example |
|---|---|---|
| A stopped cluster resumes from an old step. | 16 | 11: two voters retire, a third log is damaged, and those three start first. |
| Returning machines fork a running cluster. | 3 | 279, 389, 441 |
| Damaged logs count as empty, and a second run is founded. The audit had not seen this. | 2 | 234, 423 |
| The cluster does not recover; not analyzed. | 1 | 352 |

With uniformly drawn retirements only 4 of 300 seeds failed. Retiring the oldest voter first replaces whole configurations.

The new rule then failed in 1 of 60 seeds, although the model holds. The code differed from the model: it preferred the log
with all acknowledged steps, and a damaged log whose commit files were the longest brought back its old configuration.
Voters with *newer* logs were counted for it. Raft's rule for votes was missing, and is now in `match_voters`. After that,
0 of 1,500 turnover seeds failed, half of them without any wait for absent voters, and 0 of 7,000 ordinary seeds.

## What remains undecidable

| case | change |
|---|---|
| 2 replaced voters and 1 restored directory look like 3 survivors of 5. | A restart without all voters needs half of the last epoch's nodes, which excludes this from 7 nodes on. "All but 2 nodes" would also cover 6, but then a lost rack needs an operator. |
| Empty seeds that reach nobody look like a first start. | With one `--join` address, 2 lost disks and 2 new nodes founded a run before the survivor had noticed. Short lists now listen for 5 s. The coordinator announces itself to every seed that could found a run, and a second run that is behind fails when it hears of the first. |

## Both cases were partly decidable

We had called them undecidable without counting their failures. Counting gave one restored directory and a late start for the first. For the second it gave a single
failure: only the coordinator announced the run, so three replaced seeds that returned empty in the second after its death founded a
second run, with every survivor in reach. `ReplacedSeedsReturnEmptyWhileAnyTwoMembersFail` found that in its third case.

| option for the founding | verdict |
|---|---|
| Always listen for 5 s | It removes a special case, but adds 4 s to every first start. Not built. |
| Every voter sends a notice to the first seed | Chosen. One survives any 2 failures, and other seeds wait 10 s anyway. It costs that seed 10 small messages a second. |

A log can't show that it is outdated, but the file system can show that it is a copy.

| option for backups | verdict |
|---|---|
| The inode number in `control.id` | ext4 reuses numbers, and `rsync` leaves that unchanged file alone. |
| The change time against a time in the log | It detects an overwrite in place too, but needs a tolerance for clocks and queued writes. |
| The log's birth time in the log | It is known only after the file exists, so each replacement needs another sync. |
| The log's birth time in an extended attribute | Chosen. It is set before the existing sync, and changes no format. |

Ignoring copies would make every moved cluster need `recover`. So they count among themselves, or when no voter is missing. The model holds with one
backup and a lost disk. With undetected snapshots it first seemed to fail at 2 failed voters, but the property had not counted a voter that was being added.
The turnover campaign now restores a backup at some restarts. Of 200 simulated seeds, 2 resumed from an old step without the detection, and none with it.
