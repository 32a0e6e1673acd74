# The promises, and their audits

This page lists what the requirements and the manual promise, and records each time that the list was checked under
faults. Its author wrote none of the product's code. The [earlier audits](promise-audit.md) explain the method.

The last column names the check:

| check | what it does |
|---|---|
| history | Runs 3 to 72 `node` processes in one network namespace per host, for one to two minutes of random faults. It records every request and reply of concurrent clients, and checks the record. It has its own readers of exports and segments, and counts the copies on the disks. |
| cluster | Runs a random program on 3 to 8 nodes of 1 to 33 workers, over TCP, shared memory or both, with kills, pauses, empty disks, additions and drains. It compares digests, exports and task totals with `reference`. It also runs under ThreadSanitizer. |
| campaign | The simulator's [fault campaign](../docs/internals/testing.md#the-fault-campaign), with new seeds. |
| power | The cluster check with each node on its own ext4 loop device. A power loss shuts the file systems down without flushing their logs or dirty pages. After a loss of all power, the acknowledged step or a later one must be whole without 2 random disks. |
| programs | Random mesh programs, whose stencils and coefficients change with the step, the patch and the data. Their results are compared with those of an earlier build, of `reference --check` and of `simulate --faults`. |
| Slurm | Random reboots, kills and cancelled steps under a private Slurm of 4 hosts. |
| tests | Not audited here. The project's own tests cover it. |

Except for the campaign and the tests, these checks are scripts that are not in the repository.

## The requirements

| promise | check |
|---|---|
| Each step has the bits of the single-process reference, after any stealing, crash, pause or partition. | all |
| A step is acknowledged only when 3 nodes have synced it, and it outlives any 2 of them. | history, campaign, power |
| Each task takes effect once. A crash repeats only the lost work, from recorded inputs. | history, cluster, campaign |
| Clients get the steps in order, with no gap. | history, cluster, Slurm |
| Without 3 nodes that can store, nothing commits, and the run says why. | history, campaign |
| Idle nodes do not swamp busy ones, large patches do not bounce, and halo tasks do not starve. | tests |
| Far less than 45% of the time is idle on 2,000 nodes, for 30 days and 40 TB. | tests and benchmarks; simulated at that size |

## The manual

| topic | promise | check |
|---|---|---|
| Copies | They span 3 failure domains whenever 3 can store, and are spread again when a domain returns. | history |
| | With 3 or more racks, copies and voters span racks, so a run outlives a whole rack. | history, campaign |
| | `min_copies` and `min_failure_domains` never exceed what the disks hold. | history, campaign |
| | Repair restores 3 verified copies after a loss, and before the nodes exit at the last step. | history, campaign |
| | A read never returns corrupt bytes. It uses another copy, or names the loss. | history, campaign |
| | A full, failed or hung disk counts as no copy. With 3 others, commits go on after about 15 s. | history, campaign |
| | `drain` lowers no copy count. | history |
| Restarts | After all nodes die, a resume loses no acknowledged step, even with 2 empty, old or damaged directories. | history, campaign |
| | Any 2 of 5 or more nodes can be lost without an operator. Otherwise `status` names `recover`. | history, campaign |
| | Empty, old or copied disks neither roll a run back nor found a second one. | history, campaign |
| | A node that is cut off never reports `running`, and never calls a step uncommitted or lost. | history |
| | An evicted node that lives rejoins by itself. One broken link evicts nobody. | history |
| | A stop ends all nodes at one step with exit code 75, and the same command resumes, also with other workers. | history |
| | `--max-pause` stops a paused run as a signal does. | by hand |
| | `--restart` starts a killed or hung node again, up to 3 times in 10 minutes. | campaign, tests |
| Recovery | Only the lost nodes' tasks run again. Up to 64 survivors share them, and may fail meanwhile. | history, campaign |
| | With commits over 256 steps apart, a crash repeats at most two checkpoint intervals. | tests |
| | A run that has lost all copies of a record computes it again, if a majority of the voters and 3 disks remain. It checks each step against its commit before it stores it. | history, campaign |
| | Meanwhile the committed step never decreases, and a further failure or a restart of all nodes only delays it. | history, campaign |
| | A slow node is excluded and later readmitted, and at least 3 nodes stay active. | tests |
| Retention | Nothing is deleted without a rule or `prune`. Reading a dropped step says that it was dropped. | history |
| | A consumer skips no step, and its unread steps are kept. | history |
| | Settings change only if a resume names them. A new rule deletes nothing that was kept. | history, campaign |
| | A step of `keep_step` is committed and kept at any intervals. A run ends at the step of `end_run`, and stays ended. | cluster, campaign |
| Archive | It gets each selected step and the last one, atomically, also with 2 bad mounts or after 2 losses. | history, campaign |
| | Nodes delete a kept step only after reading it back from the archive. | campaign |
| | A failing archive does not stop the run, and `status` warns. Empty nodes resume from it. | history |
| Data in RAM | Each step still outlives any 2 nodes. `status` warns, and names the steps that a loss of all power would cost. | history |
| | That loss is at most `--archive-interval` plus the time to write one step. | history |
| Clients | `export` gives the reference's bytes from a running cluster, a stopped one or an archive, with 2 nodes down. | history, cluster |
| | A failed export leaves no file. `series` and `list-steps` are exact and complete. | history |
| | The report's steps and task totals are exact, and equal on all nodes. | history, cluster |
| | The dashboard's causes add up to its lost time, and it shows losses and pauses. | by hand |
| Slurm | A reboot or a killed job step loses no commit. The job requeues itself once the archive has advanced. | Slurm |
| Programs | No output depends on nodes, workers, policy, costs or audits. | cluster, programs |
| | Nor does it depend on TCP or shared memory. A failed data link of a node with many workers loses no message. | history, cluster |
| | Particles have the same ids, random numbers and bits on any nodes and after any fault, and deposits conserve. | history, programs |
| | Implicit steps and Krylov solves have the same bits on any nodes and after any fault. | history, programs |
| | A broken rule, a crash or a non-finite value fails the run with the same named error from each command. | tests |
| | Regrids and flux updates conserve, and solves reach their tolerance or fail the step. | programs, tests |
| | A task of any finite length finishes, and `replay` runs a failed one alone. | tests |
| | An import gives the file's values, and refuses a damaged file. Later resumes do not need the file. | programs |
| Upgrades | Data of every earlier version opens. Another build or input is refused, and `--from` continues it. | tests |
| Resources | A node's memory, threads and descriptors are bounded, over any number of steps. | tests |
| Security | A peer without the secret can neither read nor affect a run. Other local users cannot read its data. | tests |

[Guarantees](../docs/reference/guarantees.md) states where the manual promises less than the requirements. The main cases
are that tasks must be deterministic, that an archived step has one copy, that only archived steps outlive a batch job,
that a loss of all power leaves only the archive if the data is in RAM, that a recomputation repeats the work of all
nodes, and that 2 lost logs of 3 or 4 need `recover`.

## Audits

All ran on one shared machine of 32 cores, at load averages of 20 to 220, with data directories in RAM. Builds from
`4f8544e3` on are at `-O1`. No audit saw a wrong digest or byte, a gap, a lost step or a wrong task total.

| commits | new in them | history, runs (seeds) | cluster, runs | campaign, seeds | others |
|---|---|---|---|---|---|
| `56704e12` | | 12 (71000-71011) | 118, and 178 under ThreadSanitizer | 2,000 | 700 programs, 6 Slurm histories |
| `09e59805` to `47455f91` | Spread replay, loans per group, solver caches, ghost selections | 32 (71012-71043) | 339 | 4,400, of which 1 failed | 2,100 programs; 750 simulations of up to 700 nodes |
| `a7458754`, `7e61da15` | The commit pipeline, particles | 36 (71044-71067, and 72000-72011 with large steps), of which 1 was flagged | 243 | 1,400 | 490 programs; 900 particle programs that check their trajectories and deposits |
| `4f8544e3` | The engine without the node lock | 4 (71068-71071) | 63, and 8 under ThreadSanitizer, of which 5 failed | | |
| `971e3b22`, `3e7dcea4` | Recomputation, racks, restarts, mirrored reductions | 12 (71072-71083) | 151, and 6 under ThreadSanitizer | 560 | 11 runs that lost 5 or 6 of 9 nodes for good, most with a second fault; 8 Slurm histories |

The campaign's seeds begin at 71,000,000, and for the last row at 73,000,000. They rotate through all its modes.

The history check draws from kills, pauses, partitions, one-way and flapping links, slow links and processors, full,
failing and hung disks and mounts, empty and restored disks, additions, drains, stops, `prune` and crashes of all nodes.

| finding | how it showed | state |
|---|---|---|
| `min_failure_domains` was 3 in a cluster of one domain, while all disks were full or failing. `56704e12` had it too. | `fault_campaign --archive --replay 71004062` | Fixed. |
| A Krylov solve that wall values drive failed the run. Laplace's equation failed in step 2, because its tolerance was relative to a first residual that was already near rounding. | A comparison with the elliptic solve | Fixed. |
| The check for unwritten values read cells that another interior task was writing. | The 5 failures under ThreadSanitizer | Fixed in `65877e81`. |
| A test's limit grew by a third, when it began to measure bytes instead of base64 characters. | Reading the changed tests | Restored. |
| A node whose own disk fails during a stop exits with 1 instead of 75, and says that the archive lacks steps. The other nodes had archived the last acknowledged one. | History seed 71067 | Fixed: a node that cannot read its own run warns, and exits with 75. A disk that fails later, while the node archives, can still give 1. |
| After a freeze of 10 s in 30 s, the dashboard's chart shows about 15% of recovery and its legend 11.5%. | By hand | [Fixed](dashboard-under-faults.md). |

Two suspicions were wrong. NetCDF exports seemed to differ from an independent resampling, whose axes were transposed.
And `wall_offset` differed from the equivalent wall function on refined meshes, but by an amount that mostly fell with
the square of the cell size; the test's field had probably been averaged by a coarsening.

Not covered by those audits: separate machines, and power loss outside the simulator.

## The audit of ac7359d1

It lost no step, and found no wrong digest, gap or task total. These passed: 126 real clusters of 1 to 33 workers over TCP and shared memory, 30 more under
ThreadSanitizer, 15 losses of 5 or 6 of 9 nodes, 1,120 simulated campaigns, and 245 random mesh programs against 56704e1. Of 29 recorded histories, one failed:

- **A pause after two disk losses.** With seed 75008, losing 2 of 5 disks paused the run until `recover`. The log had only 4 voters, because two disks had been
  full 3 s earlier. It is [fixed](bugs/membership/four-voters-after-full-disks.md).

## The audits from 19b76c55 to 911b3d8e

They lost no step, and found no wrong digest, export, gap or task total. The load average was 55 to 210. Builds from `c10aea18` on are at `-O1`.

| commits | new in them | history, runs (seeds) | cluster and power, runs | campaign, seeds | programs |
|---|---|---|---|---|---|
| `19b76c55` to `aa285a6b` | Stages in a subcycle, halos encoded by the workers | 14 (82000-82022), of which 1 was flagged | 142 | 2,940 | 188 |
| `c10aea18`, `2f3b60c7` | Marked steps, import, data links for halos, staging by tile, typed log variables | | 52 | 1,740 | 110 |
| `e78e3e0d` to `de849c73` | Poly1305 tags, batched initial patches, the pool of mappings | 18 (82100-82108, 82200-82207, and 82300 with 60 nodes) | 77, and 26 under ThreadSanitizer | 600 | 30, and 16 with patches that are large enough to be staged by tile |
| `911b3d8e` | The last fixes | 7 (82400-82406) | 19 | 500 | 40 |

74 of the cluster runs cut the power of all nodes on ext4. The programs include implicit steps, Krylov solves, particles and `volume_weight_axes`. Those with stencils alone kept
the digests of `19b76c55`, and the others kept their norms within the solvers' tolerances. The exception is split particle kernels, whose order of particles changed on purpose, and with it
the ids and random numbers of new particles. Later particle programs were compared with `c10aea18`.

These were tried for the first time, and passed:

- Particle plotfiles, read by yt and compared with the Python package.
- Solves on 1,200 to 2,500 patches, and 20,000 patches per node.
- Traces between faults, and deadlock reports with 40 workers per node.
- Under Slurm: a tree topology with a lost host, two NUMA domains from a mock `lscpu`, and a diskless job with two reboots and a requeue. The machine has one NUMA domain, so no binding was observed.
- 23 runs with marked steps under kills, stops and resumes from the archive.
- 28 of 40 imports of exported meshes. Eleven others showed the two cases below, and one compared a solver's guess, which is not imported.
- Six runs of `19b76c55`, which were read, pruned and continued.

| finding | how it showed | state |
|---|---|---|
| `run --max-pause` never ended if the lost nodes were frozen. | 3 of 5 nodes suspended | Fixed in `2f3b60c7`, and tried again. |
| `list-steps` printed an old list without a warning. It had asked an evicted node that still named its former coordinator. | History seed 82004 | Fixed in `2f3b60c7`. It depends on timing, so only a simulator test shows the fix. |
| With `refinement_buffer`, an import has more patches than its file. An exported plotfile with an unrefined axis is refused. | Imports of exported meshes | The manual now says both. |
| A fault test's limit rose from 4 to 5 lost nodes after it had failed. | Reading the changed tests | The limit of 4 is an expected failure again, and a known issue. |

Three more cluster runs were flagged by mistakes of the check: a timeout that was too short for 60 implicit steps, an export of a step that retention had replaced, and disks
that were smaller than the manual asks for. In the last, the run paused and named the full disks.

Of 177 scripts that reproduce earlier bugs, 175 pass on `19b76c55`. Three of them had to move from tmpfs to ext4, because nothing is spilled to RAM any more, and one exceeded
the timeout of its setup under load and passed when repeated. The other two need release 0.1.

Not covered: separate machines, a disk that loses its own cache, and `make test-planted-faults`.

## The audit before release 0.2

It is in [promise-audit.md](promise-audit.md#the-audit-before-release-02).
