# Promise audit

The five promises, the command-line contract and the manual were checked on real processes by an auditor that
had written none of the code. The result is `docs/reference/guarantees.md`. No wrong digest, wrong byte, gap or repeat was seen.
The defects were at the edges of an invocation (its start, its end, the next one) and in the offline tools. The simulator
covers neither: it has no signals, no exit, and no second process that touches a disk.

## Were the checkers strict?

One was not. A rollback after a restart of the whole cluster is invisible in the clients' record, because the lost steps
are computed again with the same digests, and the check compared only the final step. The test now also requires that the
last invocation's `steps_committed` starts at or after the acknowledged step. `test_random_campaign.py` resumes with
`--steps 1`, which computes nothing and so cannot hide one. Neither found a rollback.

The record's random exports were allowed to fail. Under kills, wipes and pauses of 2 nodes, 0 of 149 did.

## What was tried

| method | extent | defects |
|---|---|---|
| Reading the readers, the exit path and the system calls, then directed scenarios for each suspicion | about 60 | 15 |
| Random campaigns: random workload and options, kill or stop, damage to 2 disks, resume | 75 seeds | 2 |
| Public workloads with new seeds, 5 double faults each, concurrent exports | 6 runs | 0 |
| Shrinking from 11 nodes to 3 by killing the coordinator, alone or with another node | 6 runs | 0 |

## What was found

| defect | cause | fix |
|---|---|---|
| Steps were acknowledged with 2 copies, and `status` said 3, after segment files were deleted under a running node (108 of 108 steps). | `pwrite` and `fdatasync` succeed on an unlinked file. A closed file was created again with a hole. | `fstat` after each sync, and a set of written names. The error starts a scrub of all segments. |
| A short resume on 2 empty disks exited with 0 and left 20 of 21 steps with one copy. | The exit did not wait for repair, and nothing runs afterwards. | The root logs repair progress, and nodes wait for it after the final step. |
| `verify` counted 3 copies where the nodes had 2. | The archive's step directories were taken for nodes. | They are skipped. |
| `verify` passed with 2 of 3 control logs corrupt. | It checked segments only. | It names control files with a wrong checksum. |
| One flipped bit in an old manifest made every later archived step unreadable. | Each read began at the first manifest. | A read begins at its own step's. |
| `--keep-every 10 --commit-interval 4` kept every 20th step. | Uncommitted multiples were skipped silently. | Refused. |
| `run` exited with 0 although the archive was empty. | The log records that a step is archived, not where. | `run` looks. |
| Old data directories beside a newer archive took back its commits. | Disks win over the archive. | `run` refuses, and readers use the newer. |
| With all control logs gone, a new run mixed its records with the old ones, and its steps were unreadable. | Segments carry no run id. | `run` refuses to found a run over segments. |
| Killing the first node during the start hung the run. | Only that address founded a run. | Another node does after 10 s, if that address refuses connections and at most 2 nodes are missing: they can't hold all 3 copies of an existing log. |
| A death among 3 nodes after the last commit hung the others, through any signal. | They waited for the log to record the archive. | They exit after 8 s. |
| A signal during start-up killed a node. | Only a Host handled signals. | One handler lives as long as the process. |
| 4 nodes, 2 directories deleted, resumed on 3: no quorum. | `run` started only existing directories. | It starts the log's voters too. |
| A restart directly after `kill -9` could find the lock still held. | The kernel releases it with the last thread. | A wait of up to 2 s. |
| A copied data directory hung the run without a reason. | Two nodes had one disk id. | An error from `run`, a warning from `node`. |
| `min_copies` stayed 3 with 2 of 3 nodes dead. | No epoch can record the loss. | It is null then. |
| A new data directory's own entry was never synced. | It was created before the code that syncs it ran. | One function creates both. Found by reading; no test can show it without a power cut. |

A control file with another layout under the same version number gave "truncated data". It now names the file and the
cause, and `test_stored_formats.py` fails if a layout changes.

## After the fixes

Commit `ec6e045` was audited again with new seeds, and nothing failed: 30 random campaigns (5000 to 5029), 12 random
schedules of overlapping faults (8200 to 8211) with the directed faults, and 6 runs of public workloads with 5 double
faults each, whose 108 concurrent exports all succeeded.

## Options that were rejected

- Waiting for repair on a stop too. A stop has a deadline, and its run is resumed.
- Refusing disks that are behind the archive in the bootstrap, which would cover `node`. After `nudge recover` the log
  may rightly be a little behind, and an error there ends only the root.
- A quorum of 2 disks, 1 empty voter and 1 missing voter. It changes the safety argument, and `run` can supply the
  missing voter instead.

## Read without a finding

GMAC keys are per direction and per connection, from both random nonces, and the tag counter never repeats. A failed
`fdatasync` is never retried as if it could succeed: the batch is marked corrupt and the control log is replaced.
Each known libraft defect has its guard and a directed test. Slurm's `--signal` reaches the job step and not the batch
shell, as the job script assumes.

A wrong guess: a byte-order mark or CRLF in a workload file would change the run's identity. The identity is built from
the parsed values, so it does not.

# Second audit, before release 0.1

It covers the changes after `db3ffb0`: the founding quorum, Unix sockets, in-place direct writes, job batches, the batch
relay and the offline completion of the archive. Its auditor had written none of them.

## The promises

The five in `docs/reference/guarantees.md` are those of the requirements, and the README adds none. The same page promises further
properties of stored data, and `docs/operations/archive.md` that the archive receives every step that `--keep-every` selects.
`docs/internals/membership.md` promises that empty nodes do not found a second run. Reading found a defect in each of these last two.

| defect | how it was shown | fix |
|---|---|---|
| Two runs committed side by side in one data directory, and never merged. | `run --nodes 6`: stop 3 nodes at the start, and 20 s later stop the other 3 and continue these. Also `node --new-run` across a partition. | `run` passes `--new-run`, with which any 3 nodes founded a run. Now a majority of `--nodes` must. |
| `run` exited with 0 and an archive of steps 4 and 30, under `--keep-every 4`. | The archive is away until the end, and then 1 of 3 nodes dies. | Without a quorum `run` copied only the last step. It copies the selected ones too. |

Three statements under "Not guaranteed" were out of date or incomplete. The new one: a `node` that is cut off until the
others have finished and exited stays paused, since it cannot tell that from a partition.

Read or tried without a finding:

| suspicion | result |
|---|---|
| A manifest write times out, its parts are deleted, and the write then takes effect. | Parts are never deleted once their manifest is submitted. |
| Scratch blocks are allocated outside the node lock, beside running tasks of the patch. | The block table is sized before the stage starts. ThreadSanitizer reported nothing on the stencil, `blob` and `shock_tube`, with 4 workers, audits, `shuffle` and a kill. |
| Relayed batches overtake direct ones, and few campaign seeds have over 16 nodes. | 144 simulated fault runs on 17 to 270 nodes passed all checkers. |
| The 256 MiB window stalls, or a direct write in place fails. | 4 nodes that rewrite 240 MB each per step, with a kill, matched the reference. So did a run on tmpfs. |
| Nodes that restart after the end hang or damage the archive. | 48 real runs with a kill, pause or partition at the last commit ended with a correct archive. An earlier one showed the cut-off node above. |

Naming lost patches scans up to 4,096 records from each record whose siblings' ids are not adjacent, in every census. That
is nothing for 200 patches a node, and was not measured for far more.

## Are the harness's allowances justified?

| allowance | verdict |
|---|---|
| The campaign runs `recover`. | Now only if the disks themselves show that the voters are lost, and on one node. Before, the nodes' request sufficed, which could have hidden a wrong pause. |
| It restarts after an archive failure. | Now only if the archive was full or failing at the last commit. Before, any active fault excused it. |
| The checker restarted evicted nodes. | That hid a defect, and is gone: they rejoin by themselves. |
| No machine is replaced or drained before the first commit, and an added node gets a `--join` address that exists. | Both are stated conditions of founding and joining. |
| No scenario sets `--new-run`. | Too lax: it hid the first defect above. `FoundingTest.PartitionDoesNotSplitANewRun` covers it. |
| No fault starts after the last commit. | A gap, as the simulator has no exit. The real runs above cover it. |
| Only the same 2 disks are ever damaged. | As promised. The real tests damage other pairs after each repair. |
| An archived copy counts as enough. Injected damage is undone before copies are counted. | The first is documented. For the second, 3 real copies are required after repair. |
| The pause checker counts running nodes, not partitions, and allows 20 s. | The durability checker counts 3 copies at every acknowledgement, and `test_promises.py` partitions. |
| The task total is compared only if every commit was announced. | Each execution is still checked by itself. |
| 120 s without a task, 1 h without a commit, 200 s for repair. | No promise has a time limit. These find hangs, not slow recoveries. |
| `test_random_campaign.py` got slower steps "so that scrubbing keeps up" (`a35fea8`). | No check changed. The test waits for the scrubber, whose 2 MiB/s are documented. The former costs pass too (seeds 1 to 9), in up to 43 s. |
| The congestion test went from 65 to 257 MiB. Two tests of a missing archive now expect success. | They follow the product, and check more than before. |
| The namespace tests are skipped where the kernel refuses namespaces. | Not in CI. |

The largest gap was in the recorded audit: 6 nodes, TCP, one workload, every step committed. `test_fault_matrix.py` draws
all of these at random.

## The recorded audit

It ran on 6 cores of a machine with a load average of up to 157, so steps took up to 4 s and faults lasted longer than in CI.

**A third defect.** At `8c9d383`, `test_promises.py` failed once. After a one-way partition of 2 nodes had healed, one of
them said `running` at step 7 twice within 3 s, while the cluster was at step 18 and 19. A node that has just heard of
the coordinator passed that route to its children with its own old log position, so they took their state for current. A route
update now carries the newest position on the route, and none until the root has confirmed it.
`ChildOfAStaleNodeNeverReportsRunning` fails for 7 of its 12 seeds without that. The simulator's checkers do not look at
stale statuses, and the real test needs over 10 s of partition to see one. No data was affected.

| record | `8c9d383` | `4a24a68`, with all fixes |
|---|---|---|
| `test_fault_matrix.py`, random workloads | seeds 9000-9047 | 9500-9523, 9700-9723 |
| The same on the 6 public workloads at scale 1, with new workload seeds, under `run` and `node` | | 9600-9611 |
| The same on `blob` | | 9900-9903 |
| `test_promises.py`, random and directed, and `test_node_loss.py` | 9200-9215, the failure above | 9700-9707, and the partition cases 4 more times |
| `test_random_campaign.py` | 9300-9331 | 9800-9815 |
| A kill, pause or partition at the last commit, with an archive | | 48 runs, of which 2 left a cut-off `node` paused |
| Simulated campaign | | 5,000 seeds from 95,000,000 |

All other runs passed. No client saw a wrong digest, a wrong byte, a gap, a repeat or a rollback, and every task total matched.
The two paused nodes are the documented limit; the others had finished with a complete archive.

The last change, `22d52fd`, lengthens a timeout above 64 nodes. That commit was audited again, and nothing failed: the
matrix (11000-11011; `campaign`, `drift` and `steal_storm` 11100-11105; `blob` 11400-11401), `test_promises.py`
(11200-11203) with `test_node_loss.py`, random campaigns 11300-11307, 2,500 simulated seeds from 110,000,000, and 60
simulated fault runs on 65 to 270 nodes.

## On separate machines

Clients recorded `watch` streams and `status` answers, and the record went through the checks of `tests/client_history.py`.

| commit | machines | faults | result |
|---|---|---|---|
| ae99cc7 | 20 | 13 in 330 steps: power loss of one machine, with and without its disk, and 4 times of all; pauses; a one-way and a two-way partition | Passed. 42 exports equal the reference's; 4 were refused while no node ran. |
| 82e947e | 256 | Power loss of the coordinator and another machine, a pause, a tenth cut off | Passed. |
| 22d52fd | 1,000 | The same | The 27 steps that committed passed. The run did not finish its 60 steps in 260 s. |
| 22d52fd | 20 | 11 in 330 steps, with a new seed: power loss of one machine, with and without its disk, and of all; pauses; partitions | Passed. 46 exports equal the reference's; 1 was refused while no node ran. |
| d5a21df | 256 | Power loss of the coordinator and another machine, a pause, a tenth cut off | Passed. Retention had dropped the steps of both exports. |
| dbbccb3 | 1,000 | The same | All 60 steps passed. No export was tried. |
| 202d925 | 24 | In 400 steps: partial and one-way partitions, during which machines lose power, lose their disks or pause; a power loss of all | Passed. 27 exports equal the reference's; 1 was refused while no node ran. |
| 5fa7e4e | 24 | 15 drawn at random in 260 steps, 3 of them power losses of all | The checks passed, with 19 equal exports and 1 cut off by a power loss. But [commits stalled for 22 s](rerouting.md#two-stalls-that-the-simulator-could-not-show). |
| d39b5a9 | 24 | In 200 steps: the 4 one-way partitions of that stall, then 5 faults with new targets, one of them a power loss of all | Passed. 12 exports equal the reference's. The longest commit gap was 3.8 s. |
| bdd287b | 24 | The same, with new targets | Passed. 14 exports equal the reference's. The longest commit gap was 4.8 s. |

After a power loss of all machines the report's window starts again, so `tasks_applied` was compared with the reference's
count for the steps of that window.

# Third audit: rerouting and the new failure detector

It covers the changes after `e53f3b0`. Its auditor had written none of them. The promises are unchanged, and the manual adds
three: messages between members arrive once and in order or a failure is reported, a broken link costs no epoch, and a
broken link does not prevent a founding. No lost commit, wrong digest, gap or repeat was seen. Every defect was one of progress or of the status.

| defect | how it was shown | fix |
|---|---|---|
| A resume never ended if the first `--join` node had a broken link to one voter. The status was `recovering`, "starting the log". | 5 of the 21 links of 7 simulated nodes, and 4 of 6 real resumes with 3 random broken links. | After a round's timeout that voter counts as silent, and the resume takes about 30 s. If the quorum needs it, the run pauses and names the link. |
| 4 nodes founded no run without one of the founder's links. | 400 simulated starts with random broken links. 6 still pause, as the founder reaches too few nodes. | The second attempt had left out the founder itself, which has no link to itself. |
| Relayed copies congested a path slower than the assumed 10 MB/s. Each message waited behind the copies of the last one, and so got more copies. Probes were answered, so nothing was reported. | At 2 MB/s, the fourth message of 4 MB took over 20 s. | A message's timeout doubles with each copy. |
| Resets more than 2 s apart restarted a long transfer for ever, and were all hidden. | A reset every 3 s, and a transfer of 5 s. | A second reset is also reported if one message has outlasted both. |
| The status left `paused` for a few seconds when 2 nodes elected a coordinator that had not yet evicted the dead ones. | Campaign seeds 19002704, 20012662 and 20019710, of about 37,000. | A pause ends with an acknowledged entry of the new term, or after 10 s. Before the first epoch, a second election shows it. |

My first fix of the last one was wrong: it subtracted a node's silent peers from the members. A node watches only its
predecessors, and the second seed had dead members that it did not watch.

The campaign could not find the first four. It ends every fault after at most 60 s and then only requires progress, so a hang
that lasts as long as a broken link passes. `BrokenLinkTest`, `SlowReroutingTest` and `test_broken_links.py` leave the links broken.

Read without a finding:

| suspicion | result |
|---|---|
| Retained messages are dropped without a report. | Only when one end has left the members, which is a new epoch. Otherwise the report carries the sender's epoch, and is repeated until that ends. |
| A stream is forgotten on one side, and numbers are used again. | A new stream starts above every number that the node has used. |
| The receiver closes a link after its kernel has acknowledged the data. | The sender retains it, and the next message or keepalive probe meets a reset or a timeout. |
| The census omits a member's record, whose successor was refused and then lost. | A refused or pending claim leaves a snapshot. |
| Step 1 starts before the census in two generations. | Only in epoch 1, and a new generation continues the epoch numbers. |
| Streams, return routes, hints, vacant slots or suspicions accumulate. | Each expires, or is bounded by the member count. |

## The replaced tests

| change | verdict |
|---|---|
| Two tests that a broken link ends in an eviction became `BrokenLinkCostsNoEpoch`. | Its requirement is stricter, but it had 12 of the 40 seeds, and lost the case of 5 voters and 100 s. Both are restored, and pass. |
| The link reset test needs two resets. | As strict: it also requires that the first costs no epoch. |
| The relay test bounds hops and links by the logarithm of the node count. | It follows the new design, and still covers all pairs. |
| The campaign has 5 more kinds of faults, repeated resets, and faults after the last commit. | Stricter. No checker and no timeout was relaxed. A full archive also excuses a failed invocation if it begins after the last commit, as documented. |

The campaign still reaches what rerouting could have hidden. Of 600 seeds, 454 had a later epoch, 287 a detour and 244 a restart
of the log. 167 evicted a node for silence, 133 for resets, and 8 for a link that kept failing.

## The recorded audit

It ran beside other work, at load averages of up to 46.

| record | `665fbc4` | `14c3673` | `5fa7e4e`, with all fixes |
|---|---|---|---|
| `test_broken_links.py`, 4 scenarios a seed | 20400-20409 | 20600-20607 | 21100-21105 |
| Its relay and repeated-break scenarios with patches of 6 MiB | 11-12 | 21-22 | |
| `test_promises.py`, random and directed, and `test_node_loss.py` | | 20500-20519 | 21000-21015 |
| `test_fault_matrix.py` | 20200-20219 | 20700-20715 | 21200-21215 |
| `test_random_campaign.py` | 20300-20319 | 20800-20819 | 21300-21315 |
| Simulated campaign from seed 20,000,000 | 2 of 30,000 failed: the pause above | 1 of 40,000 failed | 0 of 30,000, and seed 20035731 passes |

Every run on real processes in this table passed.

Seed 20035731 hung after 25 of 35 machines had been frozen for 36 s. It looked like a gap in a stream, but the defect was the
simulator's. An idle link connected again under its old id, and credited old bytes to a new other end. That end's unsigned
count underflowed, so it neither sent nor failed. That line is the only change to the source between the last two commits.

An attempt with the 64 MiB patches of `heavy_patch.toml` under `shuffle` filled the disk within a minute, as these tests keep
every step, and has no result. A campaign of 40,000 seeds at the last commit reached its time limit without a failure, and is not counted.

Not covered: a relay's queue has no limit of its own, so its size follows the senders' retained bytes. Nothing ran longer than minutes on
real processes, and the bounds for a 30-day run come from reading.

Two changes to the stall measure followed, and the same four test files passed after each, 54 tests, as did 2,000 simulated seeds, which do not run that code:
at `d39b5a9` with seeds 22000-22005, 22100-22105, 22200-22205, 22300-22305 and from 21,000,000, and at `bdd287b` with each range 1,000 higher and from 21,002,000.
On 7 nodes with links of 1 Mbit/s and a queue of 1 s, five runs of 55 s committed 0 to 21 steps before both, 1 to 4 at `d39b5a9`, and 7 to 23 at `bdd287b`, where two still had extra epochs.

# Fourth audit: tiles, loans, checkpoints and the restart rule

It covers the changes after `0c95d7a`. Its auditor had written none of them. No wrong digest, wrong byte, gap, repeat, rollback or
wrong task total was seen. One documented bound, on memory, does not hold during a recovery.

| promise | check of the record |
|---|---|
| Bit identity | Every digest of two `watch` streams, and every export, equals the reference's. |
| 3 copies, and any 2 nodes may be lost | `verify` counts 3 copies of each acknowledged step that retention keeps. Exports succeed while 2 nodes are down. |
| Exactly once | `tasks_applied` equals the reference's, with loans and audits. |
| Strict order | No stream has a gap or a repeat, and no `running` status is stale. |
| Pause | With 2 connected nodes, each gives a reason and nothing commits. |
| Stored data in `docs/reference/guarantees.md` | The random campaigns, and the reproducers of release 0.1's faults. Rows that only a unit test checks were not audited again. |

## What ran

The load average was 55 to 122 on 32 cores. Only the matrix ran on a release build; the rest ran at `-O1`.

| record | commit | seeds | result |
|---|---|---|---|
| `test_fault_matrix.py` | `212562b` | 41000-41011 | 12 passed |
| `test_random_campaign.py`, `test_promises.py`, `test_broken_links.py` | `17d6418` | 44000-44011, 44100-44105, 44200-44201 | 38 passed |
| The 20 scripts that reproduce 0.1's faults of clusters, saved steps and kernels, unchanged | `5f3970c` | | 20 passed |
| The Fortran program with 11 legacy defects, and its 2 cases of retention | `5f3970c` | | all as expected |
| Simulated campaign: default, `--turnover`, and 20 kills, pauses, power losses, additions or drains a seed | `5f3970c` | 400 from 43,000,000, 150 from 43,100,000, 600 from 43,200,000 | 0 failed |
| Simulated campaign | `74d1593` | 400 from 45,000,000 | 0 failed |

The matrix waits for commits between faults and commits at least every third step, so it reaches no checkpoint. A one-off
variant of it injected 6 rounds of 1 to 3 overlapping faults at random times: kills, pauses, empty disks and isolated hosts. It ran 6 or
8 nodes with 1 to 3 workers, under `run` with shared memory or as 2 nodes per host, with `tiles` or `shuffle`, which moves and lends all the
time. Half of the runs had retention, and so reused files.

| workload | commit intervals | runs at `5f3970c` | runs at `74d1593` |
|---|---|---|---|
| `nudge_flux_euler` with the stiff source, uniform or refined | 1, 2, 7 | 12 | 3 |
| The same on 16 patches, with checkpoints | 300, 600, 1,000 | 10 | 3 |
| The same on 128 patches, with up to 1,500 spill files | 200, 300 | 6 | 2 |
| `blob` | 1, 3, 20 | 16 | 6 |
| A stencil with short flares of 15 times the cost | 1, 5, 40 | 14 | 6 |

All passed. Not covered: separate machines, and power loss outside the simulator.

## Findings

**Memory in a recovery.** `docs/internals/storage.md` bounds a node by about 5 times its fields plus 100 MiB. With 0.5 MiB of fields a node (`cells = 32`,
`patch_cells = 8`, 6 nodes, `--commit-interval 250`), the peak was 63 MiB while spilling. After 2 kills it was 172 MiB under `tiles` and 284 MiB under
`none`; shared memory reached 78 and 159 MiB. Repeated faults gave 403 MiB, and 359 MiB over TCP, so shared memory is not the whole
cause. The rest is not identified. The page now states this exception, and the code is unchanged.

**Messages, left as they are.** During a hung task, `status` names "reduction round 18446744073709551615", the internal round of the scalars.
After a stop, the last progress line of that run shows 4,000 steps per hour, where the line before showed 1,393.

**No test on real processes reached a spill or a checkpoint.** `test_distant_commits.py` now does.

## The changed tests since `b4962d7`

| change | verdict |
|---|---|
| `policy_test.cpp` was deleted with the old policies. | Too lax: its requirements still hold, such as that large patches do not bounce. 11 of its 12 tests are restored for `tiles`; the other, and one assertion, compared with a deleted policy. 10 pass with their old limits. One limited the balancer to 0.05% of the time, and `tiles` takes 0.0513% (simulated). It now has the 1% that `docs/internals/loans.md` allows. |
| `RandomFaultTest` no longer requires that 5 or more machines survive 2 lost disks without `recover`. | Weaker: now only 3 intact voter logs must suffice. That is the documented rule, as a cluster may have shrunk to 3 voters. |
| `ReexecutionTest` allows no repeated task after a kill 10 ms into a step. | It follows loans. The upper bounds are unchanged. |
| The exactly-once checker ignores executions on private copies. | It follows loans, and now also checks runs with audits. A result that is applied twice shows only in the task total and the digest. |
| `StealStormTest` lost its comparison with a policy that floods the victims. | That policy is deleted. The limits are unchanged, but nothing shows any more that the test can fail. |
| The tests of brokers, patch selection, defragmentation, the batch relay and the idle flusher are deleted, and those of the cost model and the link estimator rewritten. | They follow their code. |

# Fifth audit: visits, replay, forwarding, compression and degraded nodes

It covers the changes after `74d1593`, with the checks of the fourth audit. Its auditor had written none of them. No wrong digest, wrong
byte, gap, repeat, rollback or wrong task total was seen. One run failed with a false error, and [its cause is unknown](#the-open-defect).

| defect | how it was shown | fix |
|---|---|---|
| A power loss of 3 of 5 voters during the founding hung the run. The other voters' notices prevented a new founding, and their log had no epoch to restart from. | 1 of 1,580 simulations with faults in the first step. | A voter sends no notice before the first epoch. |
| Under `shuffle`, forwarded tasks circled between busy nodes. | Campaign seed 51000244 exceeded its timeout. It now takes 1.5 s. | Tasks are forwarded only together with a loan. |
| A node under `ulimit -v` got healthy nodes of its host evicted for failing links. By the code, it resets a link whose shared memory it cannot map. | The logs of the reproducer of a memory limit. | Such a node uses TCP. |
| `status` named no task that hung in the trial. It also omitted borrowed tasks. | `test_status_of_stuck_run_names_its_tasks` | It asks the workers for their current calls, also while the state is `recovering`. |
| `nudge_aliased_payloads` stored 16 KiB too little per payload and step, because metadata is now compressed and its chunk hashes are equal. | `test_scale_benchmarks.py` | The hashes are made distinct for LZ4. |
| The trial initializes patches of any size on nodes that do not own them. | The same file | None: a size is unknown before the initializer has run. `docs/internals/storage.md` states it. The test of the heap accounting keeps its limits under `none`, and a new one bounds the maximum under `tiles`. |

The first tests that I wrote for the first two defects passed without the fixes too. Their replacements fail without them.

## What ran in the fifth audit

All at `-O1`, at load averages of 30 to 120 on 32 cores.

| record | commit | seeds | result |
|---|---|---|---|
| CTest and pytest | `7fb48ea` | | 2 of 46 and 3 of 757 failed |
| The same | `9ad2e74` | | 46 and 758 passed |
| `test_fault_matrix.py`, `test_promises.py`, `test_random_campaign.py`, `test_broken_links.py` | `9ad2e74` | 54000-54015, 54100-54107, 54200-54215, 54300-54301 | 48 passed |
| The one-off matrix below | `9cad507`, `9ad2e74` | 52000-52023, 53000-53029 | 54 passed |
| Simulated campaign | `9cad507` | 5,000 from 52,000,000 | 0 failed |
| Simulated campaign, default and `--turnover` | `9ad2e74` | 10,000 from 53,000,000, 500 from 53,100,000 | 0 failed |
| The 20 scripts that reproduce 0.1's faults of clusters, saved steps and kernels | `9ad2e74` | | 19 passed |
| The 4 examples, 2 complete programs of the manual and the C and Fortran rings of 0.1, against the current SDK | `9ad2e74` | | `reference --check`, `run` and `simulate --faults` agree. The manual's C++ and Python clients work. |

The one-off matrix ran refined Euler with a cyclic refinement, `edge`, random stencils and a stencil with large halos. It had 6 to 12 nodes with 1 to 4 workers, under
`run` or with 1 to 3 nodes per host, and commit intervals of 1 to 600. Its 439 faults overlapped: kills of nodes and hosts, empty disks, pauses, partitions,
periodic freezes, slow syncs and slow links. 29 runs spilled, 8 had checkpoints, 12 had links of 400 Mbit/s, and `status` named a degraded node in 39.
All 444 exports succeeded and equal the reference's. The largest resident size was 116 MiB.

Not covered: separate machines, and power loss outside the simulator. Nothing counted how many halos were compressed.

## The open defect

Once, at a load average above 100, the reproducer of a memory limit failed the whole run after step 0 with "an initial patch is in no tile". So the
census found a wrong token sum. The logs were lost. In other runs, the limited node's link resets caused 7 epochs and 2 evictions within 1.5 s, all before the first
commit. Over 150 further starts near that limit and the 1,580 simulations did not repeat it, and reading the census found no cause. TCP removes those resets, but not the cause.

One of those simulations, with steps of 80 s and 40 epochs, committed nothing within the checker's 170 s. It was not shown to be only slow. Before the first commit, one
survivor gets all tiles of a lost node, which would explain it.

# The audit before release 0.2

Its auditor had written none of the code. The audits between the fifth and this one are in [the list of promises](promises.md#audits).
No client saw a wrong digest, wrong byte, gap, repeat or wrong task total, and no acknowledged step was lost within the stated assumptions.
It found four defects, all of progress or of reporting. They are fixed, but [one case](#the-open-case) of the first remains.

## Method

Each run is a *history*: `node` processes in one network namespace per host, one to two minutes of random faults, and concurrent clients that call `watch`,
`status`, `export`, `list-steps`, `series`, `metrics` and the Python consumer. The checker compares the record with `reference`. It hashes every exported byte and
counts the copies with its own readers. Its self test planted 21 violations in passing histories, and it flagged all 21.

Earlier histories had at most 3 workers and one data layout, and checked most new features only by digests. These kinds of history are new:

| kind | what it does, beyond the common faults |
|---|---|
| workers | 4 to 33 workers per node, mostly with steps of several MiB, so link threads and data links run. Some have partly rewritten records of over 2 MiB. |
| particles, implicit | `examples/neutrals` and `examples/implicit`, on 1 to 8 workers. |
| power | Each node has an ext4 loop device, which a power loss shuts down without a flush. After a loss of all power, 3 random subsets without 2 disks must each give the acknowledged step or a later one. |
| diskless | `--archive-interval` of 1 to 3 s, and all directories are deleted at once. The archive must verify, be at most 4 s older than the interval allows, and have the step that `status` named. |
| recomputation | 4 or more of 7 to 9 nodes lose their records, and a majority of the logs remains. During the recomputation come more faults, a crash or power loss of all nodes, a second such loss, or the return of the lost copies. |
| racks | 3 to 5 racks. One dies, goes silent or is cut off, often with its disks. The others must commit and serve saved steps. |
| replay | A kill late in a commit interval of 50 to 600 steps, and 1 or 2 more faults before the next commit. |
| large | 60 to 72 nodes in 4 racks. |
| lending, 32 slots, degraded | 16 to 36 nodes under heavy lending; joins and losses around the size at which the reduction tree changes its radix; faults while a slow node is excluded. |
| corruption | Bit flips in the segments of 2 nodes. |

The common faults are kills, pauses, partitions, one-way, flapping and slow links, slow processors, full, failing and hung disks and mounts, empty disks, old disks,
additions, drains, `prune`, stops and crashes of all nodes. Nodes on one host use shared memory, or TCP if `--advertise` differs from `--listen`; some runs mix both.
Task totals are now also compared after a faulty stop and after a restart of all nodes, for the report's own window.

Four smaller checks ran beside them. *Resumes* restarts one `run` about 20 times with other node counts and deleted directories. *Workflows* checks the kept steps
after random settings, backups and `prune` commands. *Repeated work* loses 2 of 12 nodes, the second shortly after the first, late in an interval of 200 steps. It requires that under 21% of an interval's tasks
run again, where restarting the steps would repeat about 60%. *Stops* ends a run during a recomputation, and resumes it.

## What ran

Release builds, on 6 cores of a shared machine whose load average was mostly 90 to 280. The last two rows are the repeat after the last fix, and have the same product code.

| commit | histories (seeds) | other checks | simulated campaign |
|---|---|---|---|
| `3b5c6a5b` | 194 (90001-98025), 15 flagged | 5 each of resumes and workflows, 8 of repeated work, 12 stops | 10,900 seeds from 91,000,000, of which 1 failed |
| `d4a369b8` | 23 (from 910000), 2 flagged | | 1,900 from 92,000,000 |
| `02cb3c0d` | 112 (from 911000), 4 flagged | 5 each of resumes, workflows and repeated work, 22 stops | 6,800 from 93,000,000. One got a SIGTERM from outside, and passes when replayed. |
| `1c66c12a`, under ThreadSanitizer at `-O1` | 17 (from 960000) with 4 or 8 workers, 1 flagged; no race | | |
| `47596a95` | 67 (from 914000), 2 flagged | 4 each | 5,000 from 94,000,000, of which 1 failed |
| `8d20ced1` | 45 (from 915000 and 916000), none flagged | 1 each | 1,600 from 96,000,000 |
| `6caf77b4`, as CI built it | 48 (from 917000), none flagged | 2 each, and 2 stops | 3,200 from 97,000,000 |

The campaign rotated through all its modes, also with racks. Of the 24 flagged histories, 14 show defects, and 10 are mistakes of the check.

| count | all 506 histories | the 93 after the last fix |
|---|---|---|
| Delivered steps, each compared for its digest and order | 439,799 | 141,656 |
| Exports, each hashed byte by byte | 46,623 | 7,996 |
| Counts of a step's copies on the disks | 12,780 | 2,272 |
| Histories whose task total was compared | 493 | 93 |
| Required pauses, with 2 nodes or 2 writable disks | 73 | 18 |
| Kills; pauses; partitions | 3,592; 1,802; 431 | 703; 331; 89 |
| Empty disks; old disks; I/O faults of a disk | 645; 73; 304 | 120; 21; 57 |
| Power losses on ext4, of some nodes; of all | 261; 113 | 50; 18 |
| Losses of all directories in RAM | 82 | 12 |
| Losses of over 2 nodes' records; recomputations with a fault in them | 296; 192 | 44; 30 |
| Lost racks | 101 | 20 |
| Further faults between a kill and the next commit | 160 | 29 |
| Histories with 60 or more nodes; with 8 or more workers on a node | 18; 60 | 3; 20 |
| Histories of `neutrals`; of `implicit` | 92; 52 | 21; 7 |
| Histories with shared memory; with only TCP within a host | 101; 27 | 28; 4 |

The other histories have one node per host, and so use TCP.

## Findings

| defect | how it was shown | state |
|---|---|---|
| A correct run failed, because losses from outside were blamed on a long task. One of the two "absent" nodes had rejoined since, and was then lost for another reason. | `fault_campaign --turnover --replay 91002611` | Fixed in `d8a22c32`, for nodes that have rejoined. |
| With an archive, a stop during a recomputation abandoned it. The nodes waited 90 s for the lost records, and exited with 1. | Every stop at `3b5c6a5b` | Fixed in `070d98c0`: 23 of 23 such stops then archived the last step and gave 75, 12 of them with a further fault. A stop in the pause before the recomputation still gives 1, as documented. |
| An evicted live node exited with 1 if one disk operation failed during its restart. | History 96008 | Changed in `47129091`, which retries. It depends on timing, and the audit did not repeat it. |
| After a recomputation the report omits all earlier steps, and with them the outage. Its totals are exact for the window that it has. | History 92007, and 12 more with the same flag | Fixed in `e646127b`. No later history had that flag. |

For about 2 s after a recomputation, `status` still calls the restored step incomplete. `min_copies` is only a lower bound, and the warning ends by itself.

These histories were flagged by mistakes of the check:

| history | flag | cause | change to the check |
|---|---|---|---|
| 94001 | A `watch` missed the end. | It had one address, on which the next job did not start. That is documented. | Such a client is not counted after a resume from the archive. |
| 91008 | No commit for 75 s. | An interval of 600 steps at 4.5 steps per second. `metrics` showed steady progress. | Long intervals get cheaper steps. |
| 92004 | No commit for 150 s. | Implicit steps took 15 s under that load, and step 28 has 4 times their iterations. Tasks ran throughout. | The mesh is smaller. |
| 934002, 960005 | The last 20 steps took over 150 s. | Implicit steps of about 10 s, which kept committing. | The timeout is per commit. |
| 931014 | `watch --report` exited with 1. | All nodes were killed between the last step and the report. It had delivered every step. | None. |
| 944001 | All nodes exited with 1 at the first start. | The first node's mount of the archive returned I/O errors, and the error named the file. That is documented. | None. |
| 95011, 930009 | The report lacks steps. | Every node had been killed, or evicted and restarted, so the window began again. | None. |
| 980026 | No commit for 75 s. | Without retention, 3,681 steps filled 3 disks. The run paused and named them. | None. |

## After the later fixes

A model that had written none of the code repeated a short audit on 93e9b316, with 27 histories (seeds 1181000 to 1187001): 684 kills, 320 pauses, 47 partitions and 2,752 exports.
No client saw a wrong digest, a gap or a repeat. Five were flagged:

| history | cause |
|---|---|
| 1181001 | The known issue of a stop before a recomputation. |
| 1184003 | Three nodes were killed at the final step, so it could not be archived, and the invocation exited with 1. The resume succeeded. The guarantees list that case. |
| 1184001 | The checker: two report windows add up to the reference's total. |
| 1186000, 1186001 | Commit intervals of 600 steps took over 75 s, while computing steadily. |

Of 3,250 simulated seeds from 118000000 and 450 of `--turnover`, one failed: [a forced restart](bugs/membership/recover-before-the-newest-log.md) dropped an acknowledged step. Only
simulated seeds and the test suite ran after that fix. The auditor also read the changes to the checker above, and found none that hides a violation. The flagged histories had been
deleted, so it could not check them again.

## The open case

`fault_campaign --turnover --replay 94002624` fails at `47596a95`. Two nodes are lost from outside while they run the same task of several seconds, and neither returns
within 15 s. The run then fails and blames the task, as [the rule](../docs/guide/debugging.md#nodes-that-are-killed) says. No data is lost. It was 1 of the 1,600 such
seeds after `d8a22c32`. A seed belongs to one build, so the later seeds that passed do not show that it is gone.

## Not covered

- Separate machines, added latency and packet loss: this kernel has no `netem`. No history had more than 72 nodes or lasted more than a few minutes.
- A disk that loses its own cache, and file systems other than ext4 and tmpfs.
- Slurm, imports, AddressSanitizer, memory bounds and security. `--from` ran only in the workflows. `--restart`, `--max-pause` and marked steps ran only in the simulator.
- The three failures at scale and the idle time, which only the project's tests and benchmarks check.
- Nothing measured how evenly a replay was spread, or proved that a second fault came before its end. It came before the next commit.
- `make test-planted-faults`, and the scripts that reproduce earlier bugs.
- On 6 busy cores, the workers of one node seldom run at the same instant, so races between them are less likely than on a machine of their own.

# The audit with stalling nodes

A model tester that had written none of the code ran it on `3d69ded9`, on 5 cores of a loaded machine. No client saw a wrong digest, wrong byte, gap or repeat.
It found one defect in two forms, which is fixed: [a new coordinator denied acknowledged steps](bugs/membership/new-coordinator-denies-a-step.md).

| count | in 83 histories, with checks of 100 of the 383 promises |
|---|---|
| Delivered steps, each compared for its digest and order; exports, each hashed | 344,544; 11,875 |
| Kills; pauses; partitions and one-way partitions; drains | 906; 397; 253; 40 |
| Empty or replaced disks; old disks; exchanged directories; crashes of all nodes | 25; 9; 10; 52 |
| Lost racks; recomputations | 10; 10 |
| Histories in which changing nodes are suspended for 20 to 500 ms at a time; changes of the late nodes | 60; 219 |
| Histories with 8 to 24 nodes; that allow nodes of 8 or more workers; with directories in RAM | 34; 15; 35 |
| Histories of mesh examples; of over 2 minutes | 25; 7 |

Nodes of different hosts used TCP. The two longest histories took 5 minutes, and committed 39,293 and 52,651 steps. Four ran under AddressSanitizer or
ThreadSanitizer, without a report. Those two long ones and 11 others had the first part of the fix, which is the state `recovering`. The 11 sent 16,324 requests for the newest step,
with no tolerance for a stale answer, and got none.

**Random programs.** The stencil and the mesh library use the core API in few patterns. So `tests/random_application.cpp` draws valid programs: overlapping ranges, resized, created and
moved blocks, messages that are received late or never, lagged reductions, ids that another patch spawns again, the largest id, `keep_step` and `end_run`. 388 simulations with faults, 102 real runs
(29 of them with kills or stops and resumes) and 9 of the histories agreed with `reference`. One more simulation was ended after 25 s, and not repeated.

| other flag | verdict |
|---|---|
| `implicit` under `--policy shuffle` and stalls committed nothing in 75 s. | Slow: tasks ran throughout, and it had computed 3 of the interval's 30 steps. |
| `watch --report` exited with 1 after the stop of a paused run, twice. | Such a run has no report. |
| `series` differed from the reference's. | The checker: a column is `round_2` or `round_2[0]`, by the longest result in the requested steps. |
| Drained nodes exited, twice. | The checker expected one drain at a time. |
| Under ThreadSanitizer, the copy for `--audit-fraction` reads a `writes_disjoint` range while a sibling task writes it. | Not changed. The audited task does not use those bytes. |

On `573c787c`, which has the whole fix and most others of that day, 19 more histories and 446 more simulations of random programs passed.

Not covered: separate machines, more than 24 real nodes and thus mirrors, the loss of unsynced writes, and the memory bound.
