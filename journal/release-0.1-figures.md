# The figures of release 0.1

Release 0.1 moved single patches through brokers within a step. [Tiles](tile-placement.md) and [loans](loans.md) replaced that design, and
were judged against these figures.

## One machine

The machine is an idle virtual one: 32 AMD EPYC cores, 125 GiB, Linux 6.18, ext4 on one virtual disk that all nodes share.
Contenders alternate on 24 pinned cores, and every answer is checked; [benchmarks.md](../docs/reference/benchmarks.md) has the method.
Nudge commits every step on 3 nodes, and the MPI peers store nothing. The nodes of `nudge run` talk over Unix sockets
without frame tags; TCP with tags, as `nudge node` uses, loses about 1.5 points more on drift. For example:

```sh
benchmarks/compare.py workloads/drift.toml --steps 40 --contenders nudge,mpi-cyclic,mpi-hilbert-by-cost
```

![Lost time of Nudge and its peers](images/one-machine.png)

The table gives the median and range of 3 runs of commit b39bc1e. `nudge` is 24 nodes of 1 worker, and "3 x 8" is 3 nodes
of 8 workers. [The baseline](baseline.md) compares these runs with the first working commit.

| workload | steps | contender | steps per hour | lost, % |
|---|---|---|---|---|
| campaign | 20 | nudge | 3,813 (3,787 to 3,831) | 3.0 (3.0 to 3.4) |
| campaign | 20 | nudge, 3 x 8 | 3,848 (3,810 to 3,868) | 2.4 (2.3 to 3.0) |
| campaign | 20 | barrier | 2,726 (2,686 to 2,732) | 30.9 (30.9 to 31.4) |
| drift | 40 | nudge | 13,505 (13,176 to 13,576) | 8.0 (7.4 to 8.4) |
| drift | 40 | mpi-cyclic | 11,392 (11,251 to 11,419) | 22.4 (22.4 to 22.6) |
| steal_storm | 60 | nudge | 24,762 (24,326 to 24,834) | 9.1 (8.7 to 10.1) |
| steal_storm | 60 | mpi-cyclic | 19,373 (19,187 to 19,376) | 29.1 (29.1 to 29.3) |
| interior_backlog | 5 | nudge | 1,231 (1,215 to 1,235) | 2.1 (1.9 to 2.6) |
| uniform | 100 | nudge | 33,361 (32,593 to 33,572) | 10.0 (9.1 to 11.7) |
| uniform | 100 | nudge, 3 x 8 | 33,589 (32,427 to 34,053) | 9.0 (8.2 to 11.9) |
| uniform | 100 | mpi-cyclic | 36,343 (36,260 to 36,929) | 2.0 (1.4 to 2.3) |
| heavy_patch | 60 | nudge | 6,069 (5,586 to 7,795) | 69.3 (60.6 to 71.9) |

These contenders were measured only at commit 8c9d383, on a machine of the same type. "3 x 10" uses 30 cores at scale 30.
*Untuned* is `drift.toml` with seed 4711 and 72 3D patches per node, of 12 cells a side and 2 fields, under flares of
radius 2.5 and speed 0.3.

| workload | steps | contender | steps per hour | lost, % |
|---|---|---|---|---|
| campaign | 20 | nudge, 3 x 10 | 3,807 (3,792 to 3,813) | 2.6 (2.5 to 2.9) |
| drift | 40 | mpi-hilbert-by-cost | 10,035 (10,006 to 10,060) | 32.0 (31.8 to 32.0) |
| drift | 8 | mpi-hilbert | 3,455 (3,450 to 3,456) | 75.9 (75.9 to 75.9) |
| steal_storm | 60 | mpi-hilbert-by-cost | 11,639 (11,635 to 11,717) | 57.5 (57.2 to 57.6) |
| interior_backlog | 5 | mpi-cyclic | 1,209 (1,207 to 1,211) | 4.3 (4.1 to 4.4) |
| uniform | 100 | nudge, 3 x 10 | 32,929 (32,618 to 33,031) | 9.7 (9.5 to 10.4) |
| uniform | 100 | mpi-hilbert-by-cost | 36,365 (36,020 to 36,549) | 3.0 (2.6 to 3.5) |
| heavy_patch | 60 | none | 5,428 (5,403 to 5,601) | 72.7 (71.8 to 72.8) |
| untuned | 30 | nudge | 18,369 (18,344 to 18,434) | 8.1 (7.8 to 8.2) |
| untuned | 30 | mpi-cyclic | 14,310 (14,289 to 14,322) | 28.5 (28.4 to 28.5) |

| target | measured | result | cause |
|---|---|---|---|
| campaign: at most 3% lost | 2.97, 2.99 and 3.43% | at the limit | |
| campaign: 1.45x `barrier` | 1.40x | missed | `barrier` loses 30.9% here, so only no loss at all would give 1.45x. |
| drift: half the best peer's loss; aim 5% | 8.0% against 22.4% | met; the aim is missed | See the roofline. |
| steal_storm: at most 8% | 9.1% | missed | 3 points are idle, and a run makes 44,000 migrations. |
| interior_backlog: at most 4% | 2.1% | met | |
| uniform: at most 4% | 10.0% | missed; MPI is faster | 7 to 9 points are overhead, and 1 to 3 are idle. |
| uniform: at most 1.5 us per task | 5.8 us at 8c9d383 | missed | [A flat profile](task-overhead.md). This is the worker's user code outside the application, with halo packing and hashing. |
| heavy_patch: median commit gap within 15% of 0.18 s | 0.20 s in two runs | met in those | The third run committed in bursts, so its median of 0.008 s says nothing. Lost time is high because the initial 6 GiB go 3 times to the one disk; see [Large states](#large-states). |
| 3 x 8 loses no more than 24 x 1 | campaign 2.4% against 3.0; uniform 9.0% against 10.0 | met | |

A node has one event loop for its messages and copies. Simulated on `campaign.toml`, it keeps up with 48 workers but
[not with 96](many-workers.md#limits).

### Short tasks

`uniform.toml` with `--cost-scale`, on 24 nodes, 3 runs each, before segments were
[staggered](storage-write-path.md#deleting-at-the-same-step):

| task | `--commit-interval` | steps | lost, % | idle in the last run, % |
|---|---|---|---|---|
| 30 us | 1 | 64 | 69.6, 71.6, 71.9 | 54 |
| 50 us | 1 | 64 | 49.2, 59.9, 60.1 | 45 |
| 10 us | 8 | 128 | 50.5, 50.6, 51.8 | 13 |
| 20 us | 8 | 128 | 34.2, 35.7, 37.2 | 8 |

With every step committed, both sizes take 50 to 63 ms a step, in which the disk writes 75 MB. So the disk is the likely limit,
and by extrapolation 50% efficiency needs tasks of 50 to 65 us. With every eighth step committed it needs just over 10 us.

### Recovery time

`benchmarks/recovery_time.py` runs `campaign.toml` on 24 pinned nodes, injects a fault at a random moment after step 8,
and checks every digest. The commit gap before the fault is 0.95 s. The first row shows how much the longest gap exceeds
it without a fault.

| fault | added to the commit gap, s, each run | most re-executed, steps |
|---|---|---|
| none | 0.07, 0.09, 0.09 | 0 |
| SIGKILL of 1 node | 0.13, 0.13, 0.14 | 0.05 |
| SIGKILL of 2 nodes, one the coordinator | 0.18, 0.18, 0.19 | 0.10 |
| SIGSTOP of 1 node | 0.56, 1.08, 1.10 | 0.05 |

The targets of 1 s for a kill and 3 s for a silent failure are met.

### Roofline of a node

From `perf record -e cpu-clock -F 500` of one run each on 24 pinned nodes, before segments were staggered, start-up included, as a share of core time:

| | campaign, 12 steps | drift, 40 steps | uniform, 100 steps |
|---|---|---|---|
| event loop: kernel (sockets, wake-ups) | 1.2% | 3.0% | 2.6% |
| event loop: user code | 0.5% | 1.1% | 1.2% |
| disk thread | 0.3% | 0.7% | 0.6% |
| worker: runtime, mesh library and hashing | 0.5% | 1.1% | 2.6% |
| worker: kernel, partly within tasks | 0.4% | 1.0% | 1.0% |
| idle | 1.3% | 1.6% | 8.0% |
| the copies alone, included above | 0.5% | 1.5% | 1.3% |
| worker's user code outside the application, per task | 24 us | 15 us | 5.8 us |

A committed byte is hashed once and copied 5 times: 4 times by sockets, and once for its owner's disk. Over TCP it is also
authenticated 4 times. The copies are the floor of this design. [The transport's journal](transport.md) has the
cost of a message.

## Separate machines

Each node is a 1-core virtual machine with its own disk, and runs `nudge node WORKLOAD --nodes N --keep-last 2` from the
relocatable bundle, with one `--join` address per 16 nodes and at least 3. The network is a tunnel with a round trip of 2 ms. A small
message costs 450 to 500 us of core time and a byte 10.5 ns, both ends together, so 3 copies of `campaign.toml` and the machines'
background load cost at least 9%. Processors differ by up to 2x, and the machines vary with the hour: with busy hosts, an earlier commit
lost 6 to 9 points more. Every committed digest equals the reference's.

![Lost time against the node count](images/scaling.png)

`benchmarks/plot_scaling.py` draws this from `benchmarks/scaling_runs.csv`. The simulated points use `--network slow
--speed-ratio 1.3`, which was fitted to real runs of up to 256 machines.

`campaign.toml` for 32 steps, all runs, at commit dbbccb3 on 1,000 machines and d5a21df on fewer. On 256 and 1,000 the two
policies alternated. The runs on 16 and 64 used separate parts of the 256 at the same time.

| machines | lost, % | idle, % | `barrier` lost, % | median steps per hour, against `barrier` |
|---|---|---|---|---|
| 16 | 17.7, 17.6, 19.2, 17.3 | 3 to 6 | 37.4, 41.7, 39.5, 37.6 | 1.36x |
| 64 | 21.9, 19.8, 21.3, 19.2 | 7 to 8 | 46.1, 44.4 | 1.45x |
| 256 | 21.0, 21.3 | 10 to 11 | 49.9 | 1.58x |
| 1,000 | 24.7, 24.1, 25.1 | 14 to 16 | 54.1, 59.2, 55.0 | 1.68x |
| 4 of 8 cores, `--workers 8 --scale 32`, 40 steps, at 202d925 | 15.8, 14.1 | 5 to 7 | 24.0, 24.4 | 1.12x |

### 1,000 machines

A step has about 200,000 tasks. During these runs, 2 machines could not reach many of the others, and their messages were
[rerouted](../docs/internals/transport.md#rerouting).

| measure | result | target |
|---|---|---|
| lost time, median | 24.7% | 10%, missed |
| lost time with `--commit-interval 8`, one run | 20.6% | 6%, missed |
| lost time above that of 64 machines | 4.2 points | 3, missed |
| steps per hour against `barrier` | 2,644 against 1,575 | 1.6x, met |
| forming after the last node's start, 10 runs | 0.8 to 11.9 s; in one run 2 machines joined 16 s later | 30 s, met |
| false evictions in 10 runs | 0 | 0, met |
| most memory of a node | 71 MB; 104 MB with `--commit-interval 8` | 500 MiB, met |

Of the 24.7 points, 9 are overhead, which is the floor above. Another 14 are idle at each step's global minimum: all nodes wait for the
last one, and on these machines moving a patch takes tens of milliseconds. That wait is what grows with the cluster.

One run each:

| workload, steps | machines | lost, % | idle, % | protection |
|---|---|---|---|---|
| steal_storm, 30 | 1,000 | 76.8 | 69.0 | The worst node spends 2.5% on stealing, against 2.2% on 256 machines. |
| interior_backlog, 4 | 1,000 | 20.8 | 3.6 | `halo_task_wait_ms_p99` is 12.3, and 7.7 on 256 machines, with 10,000 tasks per node and step. |
| heavy_patch, 60 | 256 | 76.2 | 60.5 | A move carries 58 KB on average, where a large patch has 64 MiB. The largest node takes 856 MB. |

In a run of 60 steps with a median commit gap of 1.4 s, the history of two `watch` clients and of `status` calls passed the checker under
these faults. The last row is from three runs on 24 machines, whose median gap is 1.3 s.

| fault | commit gap, s | tasks re-executed |
|---|---|---|
| The coordinator and another voter lose power. | 2.0 | 378 |
| A machine is paused for 8 s. | 2.9 | 239 |
| 100 machines with consecutive names are cut off for 20 s, and return. | 10.4 | 40,120 |
| On 24 machines, the coordinator and another voter lose power. | 1.6, 3.0, 1.8 | 384, 800, 359 |

A tenth that is chosen at random can hold all 3 copies of a record. The run then pauses until one of them returns.

## Simulated

These figures come from [the simulator](../docs/reference/simulator.md), at commit 2f2a09b, from one seed, with every step committed.
`benchmarks/stealing/measure_scale.py` runs each experiment; [the journal](simulated-comparison.md) compares
the policies.

```sh
benchmarks/stealing/measure_scale.py targets --nodes 2000
```

Lost time in percent at 2,000 nodes, with the lower bound in parentheses. The runs include the cold start. The targets for a slow
network are applied to `medium`.

| workload | steps | `fast` | target | `medium` | target |
|---|---|---|---|---|---|
| campaign | 40 | 3.1 (1.4) | 2, missed | 8.4 (4.1) | 8, missed; 7.4 after step 12 |
| campaign | 12 | 3.8 (1.4) | | 10.9 (4.2) | |
| drift | 12 | 11.7 (5.1) | 5, missed; below the bound | 31.8 (14.1) | |
| steal_storm | 12 | 17.0 (2.6) | 8, missed; 7.6 points are idle | 44.2 (7.2) | |
| interior_backlog | 2 | 2.4 (1.1) | 3, met | 6.6 (2.1) | 8, met |

On `fast`, the CPU time of the links is 1.9 points of campaign's loss, 6.5 of drift's and 7.9 of steal_storm's.

### The failures of scale

On `fast`:

| experiment | measure | unprotected | default | limit |
|---|---|---|---|---|
| `storm --nodes 2000` | The worst node's time on stealing, first 2 steps | 49% | 1.7%; 1.3% over 12 steps | 2% |
| `storm --nodes 256,2000` | Steal messages that the worst node receives per step | 7,785; 20,111 | 45; 45 | no growth |
| `backlog --nodes 24` | `halo_task_wait_ms_p99` with 10, 50 and 200 interior tasks per patch | 180, 852, 3,146 | 5.6, 3.8, 3.1 | 10 |
| `backlog --nodes 24` | Throughput lost to 20 ms more link delay | | 0.9% | 3% |
| `bounce --nodes 256` | Seconds for 60 steps of heavy_patch | | 14.3 | `none`: 27.0 |
| `bounce --nodes 2000 --steps 6` | Seconds for 6 steps | | 3.7 | `none`: 5.1 |

A move in heavy_patch carries 60 kB on average. [The journal](stealing-policy.md) has its unprotected case.

That a halo overtakes a large transfer on its link is tested in `src/transport/tcp_network_test.cpp` and
`src/simulator/simulator_test.cpp`.

### Load against the cluster size

`size --nodes 256,2000,10000`: 12 steps of campaign on `fast`. 10,000 nodes take 122 GB to simulate.

| nodes | lost, % | CPU on links, mean and worst node, % | worst node's steal CPU, % | peers, mean and most | peak heap, mean and worst node, MB |
|---|---|---|---|---|---|
| 256 | 3.07 | 2.0, 2.8 | 0.26 | 51, 97 | 12.6, 18 |
| 2,000 | 3.84 | 2.0, 3.2 | 0.27 | 61, 129 | 12.8, 24 |
| 10,000 | 4.81 | 2.0, 4.0 | 0.30 | 61, 157 | 12.7, 27 |

10,000 nodes lose 0.97 points more than 2,000, against a target of 1. The difference is idle time.

Two small amounts of memory do grow linearly. Every node holds the member table, of about 200 bytes per member, which the
simulated nodes share. And while the cluster forms, the worst node needs 1.5 kB per member: 15 MB at 10,000 nodes, from
`memory --nodes 10000`.

## Membership changes

Simulated at commit 35bf54b: 1,000 nodes on `slow` with the costs of busy hosts, `campaign.toml` with patches of 8 x 8 cells, one seed. Nodes are killed,
so the time to detect a silent node is not included. [The journal](stable-topology.md) has the command.

| change | longest commit gap, s | links opened in 4 steps | of those, by recovery |
|---|---|---|---|
| none; steps 5 to 8, and later | 1.39, 1.33 | 4,069, 1,875 | 0 |
| 1 node leaves; it returns | 1.44, 1.53 | 3,615, 2,812 | 28, 1 |
| the coordinator and another node leave; they return | 1.41, 1.46 | 3,875, 2,757 | 45, 1 |
| 100 nodes leave; they return | 2.88, 1.63 | 15,435, 6,649 | 1,799, 91 |
| an epoch every 3 s | 1.45 | 4,646 | 37 |

## Long runs, storage and commands

### A million steps

`benchmarks/soak.py` runs 1,000,000 steps of a tiny refining mesh as 10 jobs, with `--keep-last 2 --keep-every 1000
--archive`. In each job, 5 times a node is killed and restarted, and a `watch` client never has its output read. A job
ends with SIGTERM, with SIGKILL of all processes, or with SIGTERM and the loss of all local disks. Every digest equals
the reference's, and `verify` accepts the archive.

The table is of one run on ext4, on a 32-core virtual machine under a heavy and varying load from other work, which
explains the spread of the rate. Resources are those of the first node, which lives as long as its job, at the first
and the last kill. *Restart* ends with the first new commit. *Reprint* ends when `run` has printed all earlier steps again.

| steps | nodes | after | restart, s | reprint, s | stop, s | steps/s | longest gap, s | RSS early, MiB | RSS late, MiB | descriptors | threads | segments, MiB | history, MiB | other files, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1-100020 | 3 |  | 1.09 | 1.09 | 2.13 | 819 | 0.27 | 25 | 27 | 30 | 5 | 2.8 | 13.2 | 0.3 |
| 100021-200004 | 5 | SIGTERM | 0.64 | 0.64 | 0.11 | 721 | 0.27 | 27 | 29 | 33 | 5 | 3.0 | 29.3 | 1.5 |
| 200005-300012 | 4 | SIGKILL | 0.94 | 1.72 | 2.08 | 517 | 0.72 | 25 | 27 | 25 | 5 | 1.2 | 45.3 | 0.2 |
| 300013-400008 | 3 | disk loss | 1.16 | 3.06 | 2.04 | 723 | 0.57 | 26 | 27 | 26 | 5 | 1.7 | 61.4 | 1.4 |
| 400009-500004 | 3 | SIGTERM | 0.64 | 1.98 | 0.01 | 775 | 0.28 | 26 | 27 | 33 | 5 | 3.2 | 77.3 | 0.1 |
| 500005-600012 | 5 | SIGKILL | 0.69 | 2.39 | 2.08 | 712 | 0.17 | 26 | 27 | 25 | 5 | 1.2 | 93.3 | 0.2 |
| 600013-700020 | 4 | disk loss | 1.12 | 6.56 | 2.07 | 1003 | 0.17 | 27 | 29 | 25 | 5 | 1.5 | 109.1 | 1.6 |
| 700021-800012 | 3 | SIGTERM | 0.92 | 3.60 | 0.01 | 1954 | 0.29 | 28 | 29 | 26 | 5 | 1.5 | 125.3 | 0.3 |
| 800013-900020 | 3 | SIGKILL | 0.78 | 4.16 | 2.07 | 1743 | 0.25 | 30 | 30 | 24 | 5 | 1.3 | 141.5 | 1.9 |
| 900021-1000000 | 5 | disk loss | 1.17 | 8.28 | 2.03 | 577 | 0.30 | 26 | 27 | 33 | 5 | 2.9 | 157.4 | 0.4 |

Memory, descriptors, threads, segments, the commit gap and the restart time are flat. Two things grow with the step count:

- Every node keeps the commit of every step, so that any node can serve `watch --from 1`: 165 bytes a step here, or
  430 MB after 2.6 million steps. A node with an empty disk copies this history in the background.
- The reprint takes 4 to 9 s per million steps. The nodes compute meanwhile.

### Large states

`benchmarks/large_state.toml` rewrites 1 MiB per 20 ms task, for 24 steps; `benchmarks/storage_load.py throughput --nodes N`
runs it. All nodes are pinned and share one virtual disk. The disk's limit is measured after each run, with as many bytes
of direct writes by one `dd` per node. Three runs each at commit 51c36b6, on a 32-core AMD EPYC virtual machine:

| nodes | stored, GB/s | `dd`, GB/s | disk busy | lost | `is_storage_bottleneck` |
|---|---|---|---|---|---|
| 4 | 1.01, 1.02, 1.03 | | 65 to 73% | 23 to 24% | true: the CPU time of the copies |
| 24 | 1.13, 1.29, 1.17 | 1.07, 0.79, 0.83 | at least 99% | 84 to 86% | true: the wait for the disk |

With 24 nodes storage is at the disk's limit, with 25 to 29 requests queued. The disk is faster in short bursts: 4 GB of
`dd` reached 1.25 to 1.75 GB/s. With `--commit-interval 8`, an earlier commit lost 7 to 9% on 4 nodes and 21 to 24% on 24.

`heavy_patch.toml` has 6 GiB of patches, of which a step changes 45 MB. Its 120 steps on 24 nodes of the same machine:

| policy | run, s | first commit, s | median commit gap, s | longest gap, s | lost | peak memory, MiB |
|---|---|---|---|---|---|---|
| default | 52.8, 48.4, 46.8 | 20.0, 19.1, 19.3 | 0.217, 0.203, 0.200 | 3.2 to 3.5 | 54 to 58% | 707 to 718 |
| `none` | 55.5 | 12.7 | 0.353 | 1.7 | 61% | 566 |

Perfect balance would take 0.18 s a step. The first commit writes 19 GB to the one disk, and computation waits for it.

A step of 4.4 GB, in 16 patches of 264 MiB on 4 nodes, was killed with SIGKILL and resumed. Its digests and its export
equal the reference's, and `verify` accepts it. The largest node used 3.0 GB of memory for 1.1 GB of patches. A resume
stores the whole state again, so the disks need room for it twice.

### Cost of the archive

`benchmarks/storage_load.py archive` runs 22 steps of `campaign.toml` on 24 pinned nodes, alternately without an archive
and with one on the same disk and `--keep-every 10`. The machine is as above.

| | lost | CPU time outside tasks |
|---|---|---|
| no archive | 3.85, 3.65, 4.30% | 3.15, 3.00, 3.23% |
| archive | 4.08, 3.68, 4.20% | 3.27, 2.98, 3.26% |

### Cost of telemetry

The always-on counters and the dashboard's timeline cost 0.01 to 0.02% of a core per node. That is too little to see
directly, so a build of bb122a0 that flushed them every 10 ms instead of every second alternated with the normal one, 3 times on a busy host
(`campaign.toml`, 3 nodes, 10 steps). Each extra flush added 90 to 230 us of CPU time outside tasks, messages included.

### Command times

`benchmarks/command_times.py` uses `campaign.toml` with `--cost-scale 0` on 4 nodes, with 6 saved steps. Seconds, the
median of three runs on the same machine:

| command | 400 root patches | 4,000 root patches |
|---|---|---|
| `reference`, 6 steps | 0.12 | 1.10 |
| `run`: start, step 1, exit | 0.83 | 1.03 |
| `run`: resume, one step, exit | 0.20 | 0.65 |
| `watch`, stopped cluster | 0.01 | 0.01 |
| `verify` | 0.12 | 1.06 |
| `status`, stopped and running | 0.03, 0.02 | 0.13, 0.03 |
| `export`, stopped and running | 0.04, 0.07 | 0.29, 0.42 |
