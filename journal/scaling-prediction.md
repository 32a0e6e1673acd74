# Prediction for 1,000 machines

## The prediction

Written before the run on 1,000 real machines. All figures here are simulated, at commit b910816, one seed:

```sh
nudge simulate workloads/campaign.toml --nodes 1000 --steps 32 --keep-last 2 --network slow --speed-ratio 1.5
```

| variant | lost time | idle | overhead | lower bound | steps per hour | most peers | remote halos |
|---|---|---|---|---|---|---|---|
| default | 27.0% | 11.5% | 15.5% | 8.3% | 2,684 | 164 | 26% |
| `--commit-interval 8` | 22.0% | 12.4% | 9.6% | 2.9% | 2,865 | 158 | 26% |
| `--policy barrier` | 55.8% | 49.1% | 6.7% | 8.2% | 1,602 | 62 | 14% |

So the default should give 1.68 times the steps per hour of `barrier`, and miss the targets of 10% and 6% lost. Steps per
hour depend on the processors: at 280 machines, tasks really took 8% longer than the workload states.

The model was [fitted](simulator-calibration.md) to runs on 32 to 280 machines. Its network is the same at 1,000 nodes
as at 280, so it predicts only what the runtime adds: a deeper tree, and the worst of more delays. If the real network
or its hosts get slower with the machine count, as they did up to 280, the real figure will be higher.

## A second prediction

Before the result on 1,000 machines was known, runs on 16 to 256 machines lost 7 to 10 points more than that model said,
and it was [fitted again](simulator-calibration.md#slow-third-model). At ad2bf3b, with `--speed-ratio 1.3`:

| variant | lost time | idle | overhead | lower bound | steps per hour | most peers |
|---|---|---|---|---|---|---|
| default | 30.8% | 11.5% | 19.3% | 15.4% | 2,543 | 176 |
| `--commit-interval 8` | 26.6% | 12.6% | 14.0% | 10.8% | 2,698 | 157 |
| `--policy barrier` | 57.1% | 48.7% | 8.4% | 15.3% | 1,567 | 61 |

That is 1.62 times the steps per hour of `barrier`.

## The result

The real runs, at 22d52fd, lost 80 and 86%, and none finished within 150 s:

| run | steps committed | lost, % | median and longest commit gap, s | evictions | most memory, MB |
|---|---|---|---|---|---|
| campaign | 19 | 85.7 | 1.6, 51 | 19 | 93 |
| campaign | 23 | 79.9 | 1.6, 33 | 899 | 81 |
| campaign, `barrier` | 14 | 87.8 | 2.4, 50 | 238 | 84 |
| campaign, `barrier`, stopped early, digests not fetched | 17 | 78.6 | 3.3, 16 | not counted | 210 |
| campaign, `--commit-interval 8`, limit 70 s | 0 | | | 309 | 64 |
| steal_storm, limit 70 s | 21 | 92.1 | 1.1, 10 | 240 | 51 |

The cut of 100 machines stopped commits for 114 s. On 16, 64 and 256 machines, 82e947e had lost 26, 27 and 29%.
The prediction is wrong by 50 points, and the simulator has not been corrected: the logs do not say how often links
fail, and values chosen to give 80% would explain nothing.

Ordinary steps were closer. The median commit gap was 1.58 s, against 1.49 s on 256 machines and 1.42 s predicted, which
corresponds to 36 or 37% lost. Workers waited for recovery for 49 to 68% of each run. That
time went into stalls of 10 to 50 s, which the model does not have. What is known:

- The machines' own monitoring, independent of the runtime, listed 3 machines as unreachable during one run, one of them
  from about 100 peers, and 2 others a few minutes later. Clusters of 256 and 280 never listed one. Whether the
  runtime's many first contacts cause this is unknown. `barrier`, with at most 96 peers in its first run, stalled as much.
- In the first run, the coordinator evicted one silent machine and one with a broken link 27 s after the start, at step 9,
  and the next 27 s later, at step 12. At this size the detector waits 6 s for an open link and 14 to 20 s for a new one.
  Those margins were added against false evictions, and here each outage costs the whole cluster that long.
- A partition of 100 machines made about 190 epochs in 106 s. Evictions went on long after it had healed. At 256 machines
  the same fault made 22 epochs, and that growth was seen before this run and left unfixed.
- Runs that directly followed a timed-out run formed after about 30 s and made 240 to 900 evictions. Only the last lines of each log were
  kept, so their cause is unknown.
- An unproven suspect for the long recoveries: each census contacts 37 homes per node at once, and 223 from the worst node
  (simulated), without the relay. A simulated new epoch raises the most peers from 176 to 277; the real runs reached over
  500. If that burst of first contacts makes another link fail, one epoch causes the next.

The runs were issued as one script, so nothing was diagnosed while the machines were there. The first run should have been read before
the others started.

Next to try, first in the simulator with machines that lose some or all links for 10 to 60 s: evict on reports from several
peers without the margin; collect evictions into one epoch; send the census over the relay's overlay; and relay around a broken
link, which today ends the epoch.

## The cause

A second reading of the same log tails corrected two statements above.

- The 238 to 899 evictions were the shutdown: they are resets, stamped in the last second, after the time limit's SIGTERM.
  The nodes that were evicted while alive restarted 19, 11, 9, 8 and 1 times in the five runs without injected faults.
- Those 48 restarts were on only 21 machines, 6 to 9 per campaign run, and 6 of the machines recur in several runs, up to 12 minutes apart. In the first run, most learned of their
  eviction within 100 ms, so they were not silent. They had lost their paths to some machines, for minutes.

The simulator was given [tunnels and outages](simulator-calibration.md#tunnels-and-dead-paths), and ran the code of the real run
(e53f3b0). The 9 machines are those of the first run's log, and the tenth of their paths comes from the monitoring's "about
100 peers". Neither was tuned. Patches were 8 x 8 cells of one field, to save memory.

| 1,000 nodes | steps | lost | longest gap | epochs | evictions |
|---|---|---|---|---|---|
| real, first run | 19 | 85.7% | 51 s | 34 | 19 |
| simulated, `--outage dead-paths,9,15,1000` | 14 | 86.9% | 49 s | 36 | 30, of which 13 healthy machines |
| simulated, 100 machines cut off for 22 s, no dead paths | 10 | 70.2% | 12 s | 8 | 100 |

Slow tunnels alone caused no eviction, so the suspect above, a census whose first contacts break the next link, is not needed. The
loop is simpler. An epoch shifts the ranks, and with them the trees and homes, which opens thousands of links. One of them is dead.
All nodes wait 14 to 20 s, one end is evicted, and it rejoins within seconds, which is another epoch. The partition alone cost
12 s, so the real 114 s were probably dead paths too.

## Rehearsals after the fixes

With rerouting, the new failure detector and stable slots, each incident was simulated at 1,000 nodes, with the small patches, one
seed each, at commits between f5f1ff0 and c75a512. All but the first three have 9 machines with dead paths as well.

| incident | longest commit gap, s | epochs | false evictions |
|---|---|---|---|
| 9 machines lose a tenth of their paths (49 s and 36 epochs before) | 3.5 | 1 | 0 |
| 9 machines open no new links, and another one loses power | 4.0 | 2 | 0 |
| 9 machines keep only a tenth of their paths | 5.9 | 3 | 0 |
| the coordinator and another machine restart; stay silent | 4.5; 6.7 | 3; 2 | 0 |
| a machine freezes for 10 s | 6.9 | 3 | 0 |
| 100 machines are cut off for 22 s | 8.4 | 3 | 0 |
| the starts are spread over 30 s | 3.4, the first step | 1 | 0 |
| per minute: 5 silent or frozen machines, 10 without new links, 60 dead links | 11.5, with three outages in it | 9 | 0 |

Four were repeated with another seed at dbbccb3: 1.7 s for the power loss, 4.2 s with a tenth of the paths, 2.2 s for the
coordinator's restart and 4.5 s for the freeze. All rehearsals had the same digests. They showed three more things.

- Machines that kept a tenth of their paths from the start delayed step 1 by 4 to 21 s. A log of the dropped probes showed why.
  Such a machine has one link, and is reached only along the path of its own messages, about 10 hops. A retry left the best path at each hop
  once in 3 times, so it almost never arrived. With once in 16 on return routes, four seeds took 2.1 to 3.4 s. Step 1
  stopped waiting for the census in between, so that gain is not separated. My first guess, that the machine had lost its parent
  in the control tree, was wrong.
- A random tenth of the machines can hold all 3 copies of some records. One of three partitions did, and the run waited for its
  end, as it must.
- Forming takes 13 to 29 s if some machines can reach few seeds, or one goes silent while it joins. Commits are not affected.

## The third prediction

Written before the second run on 1,000 real machines. Simulated at c75a512, one seed. The second figure of each pair adds
`--outage dead-paths,9,15,1000`, which is what the first run suggests.

```sh
nudge simulate workloads/campaign.toml --nodes 1000 --steps 32 --keep-last 2 --network slow --speed-ratio 1.3 --start-skew 4
```

| variant | lost time | idle | overhead | steps per hour | longest commit gap, s | most peers |
|---|---|---|---|---|---|---|
| default | 29.5; 31.1% | 14.8; 16.8% | 14.7; 14.3% | 2,590; 2,531 | 2.2; 2.6 | 127; 129 |
| `--commit-interval 8` | 26.9; 28.5% | 13.9; 15.7% | 13.1; 12.8% | 2,684; 2,626 | 10.9; 11.9 | 149; 146 |
| `--policy barrier` | 55.9; 55.9% | 47.8; 47.8% | 8.1; 8.1% | 1,612; 1,611 | 2.5; 3.4 | 59; 59 |

So every run should finish in one epoch, without an eviction. The default should give 1.6 times the steps per hour of `barrier`,
with a median commit gap of 1.40 s, and miss the targets of 10% and 6% lost.

Two checks bound the error. The same code on 256 real machines, less than an hour earlier, lost 21.0 and 21.3% where the model gives 25.6%, as
the hosts were less busy than when it was fitted. And the first run's median commit gap was 1.58 s, where the model gives 1.38 s
for its code. I therefore expect the default to lose between 25 and 40%.

For hosts as quiet as in that run on 256 machines, the background load was lowered from 10 to 5% and a packet from 420 to 350 us, in one
attempt, at dbbccb3. That gives 21.3% on 256 nodes, and 50.7% for `barrier` (real: 49.9%), though with 7 points idle instead of 11. **On 1,000
nodes it gives 26.0% lost**, 12.8 points of them idle, 2,718 steps per hour and a median commit gap of 1.34 s. `slow` keeps the values for busy hosts.

## The second result

The second cluster of 1,000 ran dbbccb3 ([the figures](release-0.1-figures.md#1000-machines)). This time the first run was read before the others
had ended. All 10 runs finished, and none evicted a healthy node.

| | predicted, busy hosts | predicted, quiet hosts | real |
|---|---|---|---|
| default: lost, idle | 29.5, 14.8% | 26.0, 12.8% | 24.7, 15.5% (median) |
| default: steps per hour, median gap | 2,590, 1.40 s | 2,718, 1.34 s | 2,644, 1.36 s |
| `--commit-interval 8` | 26.9% | | 20.6% |
| `barrier` | 55.9% | | 55.0% |

The busy model was 4.8 points too high, all of it overhead, for the reason seen at 256 machines. The quiet values are now those of `slow`. They
were chosen before this run and not changed after it. At 93ed55e they give, in lost percent:

| nodes | default: real, simulated | `barrier` | `--commit-interval 8` | steal_storm | interior_backlog |
|---|---|---|---|---|---|
| 16 | 17.7, 18.3 | 38.6, 43.6 | | | |
| 64 | 20.5, 19.4 | 45.3, 48.9 | | | |
| 256 | 21.1, 21.1 | 49.9, 50.7 | 17.7, 16.5 | 70.0, 66.3 | 19.5, 15.3 |
| 1,000 | 24.7, 26.0 | 55.0, 53.6 | 20.6, 22.5 | 76.8, 79.9 | |

The totals agree better than their parts: at 256 and 1,000 the model has 3 to 4 points too little idle time and as much too much overhead.

The dead paths came back, which confirms the diagnosis. The monitoring listed 2 machines, one of them from about 50 peers at a time, starting
during the third run. The logs name the same 2. A `campaign.toml` run with 49 warnings of rerouted links lost 25.1%, and the one without any 24.7%. They also delayed forming
by up to 11 s, because a node that is not yet a member gets no rerouting. The `barrier` run that lost 59.2% began without 2 machines and admitted them at step 7.
The cluster had fewer bad machines than the first, 2 against 9, so the case of 9 is shown only in the simulator.

The cut of 100 machines made 3 epochs, where it had made about 190. It re-executed two steps of those machines, not one.

## An earlier prediction

Made with the first model of `slow`, at commit 01b5c59, one seed:

```sh
nudge simulate workloads/campaign.toml --nodes 1000 --steps 20 --keep-last 2 --network slow --speed-ratio 1.5
```

| variant | lost time | idle | overhead | lower bound | steps per hour | most peers | remote halos |
|---|---|---|---|---|---|---|---|
| default | 20.5% | 8.2% | 12.3% | 8.9% | 2,984 | 361 | 26% |
| `--commit-interval 8` | 18.0% | 12.7% | 5.4% | 2.7% | 3,077 | 330 | 26% |
| `--policy barrier` | 53.8% | 47.2% | 6.6% | 8.8% | 1,713 | 128 | 14% |

So the default should give 1.74 times the steps per hour of `barrier`, and miss the targets of 10% and 6% lost. Storing
3 copies alone costs 8.9% on these machines. The cluster forms in 2.3 s, and the median commit gap is 1.2 s.

The real figure will probably be higher. At 300 machines the simulator said 20.9% and older code really lost 32.3%, nearly
all of the difference in idle time ([calibration](simulator-calibration.md)).

At commit d39f0b8, before the last changes to stealing, the same simulation lost 24.3%, and 22.4% with
`--commit-interval 8`.
