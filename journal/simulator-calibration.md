# Calibrating the simulator's costs

**Problem.** The first cost model was filled in from microbenchmarks of sockets and disks. Policies are tuned in the
simulator and the large-cluster figures come from it, so it has to agree with real runs where both exist.

## `fast`

Real: 24 pinned nodes on an otherwise idle 32-core AMD EPYC virtual machine, `--keep-last 2`, median of 3 runs. The
runtime's CPU per task is `(process_cpu_s - task_cpu_s) / tasks_applied`.

| workload, steps | us per task: real | first model | calibrated | lost %: real | first model | calibrated |
|---|---|---|---|---|---|---|
| campaign, 8 | 148 | 78 | 133 | 4.2 | 2.3 | 3.0 |
| drift, 40 | 110 | 66 | 109 | 9.3 | 5.3 | 8.2 |
| uniform, 40 | 23.7 | 14.6 | 21.5 | 13.8 | 7.0 | 9.9 |
| uniform, 40, policy `none` | 19.2 | 14.0 | 20.7 | 12.2 | 7.0 | 10.5 |
| interior_backlog, 3 | 5.5 | 3.8 | 5.5 | 2.3 | 1.4 | 2.0 |
| steal_storm, 30 | 53 | 28 | 51 | 10.9 | 8.0 | 8.8 |

The first model charged about half of the real overhead. Four costs were raised one at a time to get each workload's
sensitivity: per packet, per byte, per job and per callback. Two were enough to explain the difference. A packet went
from 10 to 35 us per end, which now includes waking the event loop and the cache misses of the preempted worker. Link and
disk went up by 0.2 ns per byte each, which covers hashing and authentication. The 2 us per job stayed.

These six runs are the ones that were fitted, so they do not test the model. Overhead now agrees within 11%. Lost time is
still 0.3 to 3.9 points too low, mostly as idle time: real cores change speed from moment to moment, and virtual ones do
not. So simulated `fast` figures are optimistic, most of all for short steps.

A node's own link estimator times only its `write` calls, so policies are shown 40% of the packet and byte costs. That
share is a guess, which keeps what they see near the microbenchmarks' values.

## `slow`, first model

The first values were those that a process on a 1-core virtual machine measures of itself: 85 us per packet and 3 ns per
byte. They remain as `--network medium`. A plain TCP stream beside a busy loop on the real machines showed that the
tunnel and the hypervisor take much more from the same core: 235 us and 5.25 ns per end, 0.8 ms and 1.2 ns per byte for a
synced write, and 1.4% in the background. `slow` used those, unfitted. It also stalled 1 in 150 bulk bursts for 200 ms and
took 30 ms for a first contact above 256 machines, as was seen on them.

`campaign.toml`, lost time, one run each. The simulation used `--speed-ratio 1.3`, and code up to 50 minutes newer than
the real runs, with fewer messages and later replication, so the real figures are somewhat too high for this comparison.

| machines | real | simulated |
|---|---|---|
| 16 | 17.8% | 16.0% |
| 16, `--commit-interval 8` | 12.1% | 9.7% |
| 64 | 22.3% | 17.9% |
| 300 | 32.3% (idle 18.4%) | 20.9% (idle 8.1%) |

The model is within 3 points at 16 machines and not beyond. What is missing is idle time that grows with the cluster:
each step waits for the worst delay on any machine.

## `slow`, second model

Logs of every message on 32 to 280 machines showed what was missing ([slow links](slow-links.md)). `campaign.toml`, 12 to
20 steps, as lost (idle) percent. Each row adds to the one above. The runtime changed between the rows and between the
real runs, so a difference of a point means little.

| model | 32 nodes | 96 | 280 | 280, `barrier` |
|---|---|---|---|---|
| Only a link's first large transfer stalls; `--speed-ratio 1.3` | 15.2 (2.3) | 16.2 (3.5) | 18.3 (5.2) | 48.9 (41.7) |
| The burst limiter, handshakes of 5 packets, 5% late packets, 1 us per open link, 2% background, 4.3 ns per byte | 17.5 (4.6) | 18.3 (5.2) | 21.7 (7.5) | 49.6 (42.2) |
| Speeds vary by 12%, `--speed-ratio 1.5`, 2 us per open link | 18.7 (4.5) | 20.5 (5.6) | 23.8 (7.8) | 53.2 (45.9) |
| 2.5 us per open link; more and later late packets above 256 nodes | 19.4 (5.1) | 20.9 (5.5) | 25.5 (9.8) | |
| **real** | 17.1 to 18.1 (4) | 22.1 to 23.1 (8) | 26.0 to 27.8 (9.4) | 54.9 (46.9) |

The limiter is the transport's own class. The handshake's cost, the connect times and the share of stalls were measured.
The cost per byte fell because the stream that measured it included the cost of its packets. The rest is fitted: the
late packets, the background load, the speeds, and the cost per open link, which stands for a system load that rose from
13% at 32 machines to 18% at 280 and whose cause is not known.

One check came after the fit. With further changes to stealing, six runs on 280 machines lost 25.2 to 26.0% (idle 8.7 to
9.9) with at most 110 to 128 peers. The simulator gave 25.5% (10.0) and 109.

A wrong step: after one good run on 32 machines with new socket options, the stalls were removed from the model. They
were back at 128 machines, and turned out to depend on the link's age, not on the options.

## `slow`, third model

The next real runs refuted the cost per open link. Runs of 16 and 64 nodes shared a cluster of 256 busy machines, and had
the same 20 to 23 points of overhead as the run of 256, although a node of 16 has only 15 links. `interior_backlog`, which
sends few messages per second, had 20 points too. So the overhead follows the load of the machines' hosts, and much of it
is proportional to time.

The cost per link was removed. The background load went from 2 to 10%, which gave 21.3, 22.9 and 23.9% at 16, 64 and 256
nodes. Then a packet went from 235 to 420 us, and `--speed-ratio` to 1.3 for the idle time of `barrier`. All three are
fitted to this table. 32 steps, lost percent:

| nodes | default: real | second model | third | `barrier`: real | second model | third |
|---|---|---|---|---|---|---|
| 16 | 24.4, 26.4, 26.8 | 15.4 | 23.6 | 44.2, 45.4, 47.6 | 44.7 | 47.4 |
| 64 | 26.5, 26.7, 26.7 | 18.4 | 25.4 | 50.0, 50.2, 54.5 | 50.3 | 52.2 |
| 256 | 28.0, 28.8; 33.8 with false evictions | 21.2 | 27.1 | 55.1, 55.1, 55.6 | 52.8 | 54.4 |

Three other runs on 256 machines lost 23.1% (`--commit-interval 8`), 73.6% (`steal_storm`) and 23.1% (`interior_backlog`).
The third model gives 22.1, 72.9 and 21.7%, though for `steal_storm` with 49 points idle instead of 60. No single model fits every hour: an hour and a half earlier, 32 machines lost 17.5%.

## Tunnels and dead paths

The run on 1,000 machines [failed in a way](scaling-prediction.md#the-cause) that the model could not show. Reading the
transport beside the model found four differences that matter only when a path is dead. The model retransmitted every 0.2 s,
and TCP backs off. It gave a connect 7 s, and the transport gives 20. It did not probe unused links. And its idle links never
closed, so reopening one could not fail. All four now follow the transport.

Above 256 machines, the fixed 30 to 70 ms of a first contact became a time that grows with the tunnels being opened. Only
the unloaded time was measured. The rest was fitted to the few figures there are, with the code of the real run:

| | real | Pareto exponent 2.5 | exponent 4 (chosen) |
|---|---|---|---|
| 1,000 nodes: forming, with starts spread over 3.6 s | 4.8 s | | 4.5 s |
| 1,000 nodes: commit gap when the coordinator and another machine lose power | 3.6 and 4.1 s | | 4.3 s |
| 1,000 nodes: time to the first commit | | 7.3 s, and a storage replica replaced as slow | 3.1 s |
| 280 nodes, 16 steps: lost time (30.5% with the fixed times) | | 33.6% | 31.8% |

The first guess of 2.5 was dropped because no real run replaced a replica at its start. The load terms are guesses: nothing
separates them from the tail.

Rerouting then hid most link faults from the campaign. In 600 seeds, none evicted a node for a failing link. With resets that
repeat for a fault's whole duration, 11 did, and `CampaignCoverageTest` keeps it so. A third of the seeds now also have a fault after
the last commit. One of those, in the first 4,000 seeds, found a removal of a voter that could never commit.

## `slow`, fourth model: the suite

On 200 machines release 0.1 was 2.3 times slower than `barrier` on `burst`, and the simulator did not show it: it handed the
policy exact link costs, while real nodes [estimated them badly](link-costs.md). Its noise was also fitted, not measured.

A loop that recorded its own gaps for 10 s on each of 27 machines lost 3.3 to 6.0% of its time. Gaps per second:

| longer than | 1 ms | 2 ms | 4 ms | 8 ms | 16 ms | 32 ms |
|---|---|---|---|---|---|---|
| count | 10 | 6 | 2.2 | 0.8 | 0.4 | 0.015 |

That is close to a Pareto law with exponent 1.2, cut at 24 ms. The model uses 17 stalls a second, because 200 busy machines lose
7 to 8%. The loop's speed differed by 1.4 between the machines, but on one machine by only about 3% over time, so the 12%
variation of the second model had stood in for the stalls. A stream of 3 MB messages cost 7.5 ns per byte and end; the model's byte
went from 4.3 to 5 ns, plus 1.3 ns for its packets.

To compare, the source of 0.1 was given this model, and its own estimator was fed with the simulated writes. Milliseconds per step
on 200 nodes, one seed. The first attempt had tasks 5 to 11% too short, since a simulated task pays only its busy loop and not
its stencil. `task_slowdown` is fitted to that; nothing was fitted to the step times.

| workload | real | first attempt | with `task_slowdown` | error | `barrier`: real | simulated |
|---|---|---|---|---|---|---|
| `campaign` | 1,362 | 1,273 | 1,370 | +1% | 2,039 | 2,232 |
| `burst` | 4,358 | 3,441 | 3,675 | -16% | 1,888 | 1,920 |
| `drift` | 613 | 535 | 562 | -8% | 1,484 | 1,483 |
| `steal_storm` | 476 | 393 | 425 | -11% | | |
| `uniform` | 270 | 286 | 311 | +15% | 233 | 232 |
| `turbulence_3d` | 1,627 | 1,439 | 1,526 | -6% | 1,863 | 1,817 |
| `solver` | 1,654 | 1,740 | 1,846 | +12% | 1,991 | 1,783 |
| `short_steps` | 178 | 182 | 188 | +5% | 262 | 278 |

The real `barrier` runs were on another cluster, with other step counts. The three real runs of `burst` span 4,163 to 5,317.
The faster policy is the same in all seven pairs. `burst` misses the goal of 15% by one point.

`light_kernel` cannot be simulated at this size with 0.1, which retains every halo until the commit: the process passed 90 GB.
On 27 nodes and 15 steps the model is too fast, and ranks the two policies the other way: 486 against a real 683 to 773, and 539
against 695 to 744 for `barrier`. The likely cause, not confirmed, is that it charges nothing for packing halos or for page faults.

## `slow`, fifth model: tiles and loans

Against tiles and loans on 200 machines, the fourth model was 5 to 18% too fast, and 12% too slow on `turbulence_3d`. On 12 machines it was 5 to
13% too fast, and 28% on `light_kernel`. There the task times agreed, and the overhead was about a fifth too low wherever bytes matter: 453 against 562 ms on `burst`.
A megabyte measured 19 ms at both ends together, and the model charged 12.6. So a byte went from 5 to 7.5 ns per end, which with its packets
makes 17.7. Nothing else changed.

The guess above, that `light_kernel` needs costs for packing and page faults, was not needed. With cheap bytes the simulated policy made 74 moves where
the real one made 447; with the new cost it made 291 against 557. On 12 machines the step times are then 402 against a real 432, and 483 against 485 under
`barrier`, so the ranking is right. On 200 nodes that workload does not fit in the 14 GB that were available.

The check came after the change, on 200 machines at afe40c4, against a simulation at 22b26eb. Milliseconds per step, one run each:

| workload | real | simulated | error | printed roofline |
|---|---|---|---|---|
| `campaign` | 1,290 | 1,322 | +3% | 1,160 |
| `burst` | 1,305 | 1,329 | +2% | 1,061 |
| `drift` | 483 | 518 | +7% | 394 |
| `steal_storm` | 312 | 298 | -4% | 189 |
| `uniform` | 203 | 194 | -4% | 155 |
| `turbulence_3d` | 1,346 | 1,297 | -4% | 904 |
| `solver` | 1,464 | 1,542 | +5% | 775 |
| `short_steps` | 159 | 165 | +4% | 119 |

Release 0.1 was not simulated again with this model. The roofline charges no halos, so it is too low for `turbulence_3d` and `solver`.

Two faults of the CPU model showed only with [slow nodes](degraded-nodes.md). Stalls that fell into a freeze were added to it, so a node with
a twentieth of a core never finished a task. And a saturated event loop kept a woken worker from taking its job for up to 0.5 s, in which it counted as idle.

## Fitting `slow` to another run

Simulate the run's own command for 12 steps, compare the reports in this order, and change `hardware_profile.{h,cpp}`.

| figure of the real run | value to change |
|---|---|
| machines named in `trying to relay` warnings, and the time of the first | `--outage dead-paths,MACHINES,START,1000`; `few-paths` if a machine names most of its peers |
| spread of the start times | `--start-skew` |
| `overhead_fraction` of `barrier`, which sends few messages | `stalls` and `background_cpu_fraction` |
| `task_cpu_s` | `task_slowdown` |
| `overhead_fraction` of the default policy | `packet_cpu_time` |
| `idle_fraction` of `barrier` | `--speed-ratio` |
| time to the first commit | `TunnelProfile::tail_exponent` |
| `commit_gap_s_median` of the default policy | `late_packet_probability` and `max_packet_delay` |

## The cost of a steal message

`steal_cpu_fraction_max` counted a message at the link estimate, which times only `write`: 40% of the calibrated cost on
`fast`. It now divides by that share. On real nodes the share is taken as 40%, so there the figure is an estimate. The
worst broker of `steal_storm.toml` at 256 nodes then showed 4.9%, not under 2%, which led to rotating the brokers.

## A starved worker

The event loop first preempted tasks without limit. With unprotected thieves on `slow`, one victim's loop was saturated
and its last task never ended, which the fault campaign reported as a stall. On Linux a worker of lower priority keeps a
share of the core, so a job's delay is now bounded.
