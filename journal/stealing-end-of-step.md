# The end of a step

All figures are simulated lost time in percent, one seed each unless stated. *Steady* means from the release of step 3 to
that of the last step, measured with a temporary build. It leaves out the first step and the last commit, which cost a
run of 10 steps 0.6 points on `fast` and 2 to 3 on `slow`.

The `slow` network changed twice during this work, as real machines were measured. *Slow A* stalls 1.35% of the first
large transfers on a link for 200 ms. *Slow B* stalls 0.4%, and adds the burst limiter, late packets and varying speeds.
Both use `--speed-ratio 1.5`. With stalls, differences under 0.5 points are noise.

## The problem

Idle time grew with the cluster. A trace of every report, migration and finish time showed that it is a tail: at 2,000
nodes on `fast`, nearly all nodes finished within 6 ms of each other, and in 3 of 7 steps one node finished 16 to
21 ms after the mean. At 1,000 nodes on `slow`, even without stalls, that node was 45 to 135 ms late. The causes:

1. The top broker serves the busiest nodes first, so the most urgent victims got the most distant thieves, over links that
   took 30 ms to open. In the last rounds over 80% of the pulls came back empty.
2. A node whose patches were all new, or all large, ended its step with a task of 20 ms that was estimated at 4.
3. Brokers, inner nodes of the reduction tree and the homes of flares lost up to 45 ms to messages in the last 100 ms.
4. A late move of 4 to 20 ms of work arrived after the victim would have finished it.

## What was kept

| change | case | without | with |
|---|---|---|---|
| Local rounds in groups of 8, once a slow pull would not arrive in time | campaign, 300 nodes, slow A, steady | 23.8 | 19.3 |
| Padding that warms the group's links | the same | 19.3 | 16.4 |
| Both | 400 nodes | 22.1 | 17.1 |
| A broker names no victim that finishes sooner than a slow local pull takes | 300 nodes, slow A with migrations delayed as measured (median 12 ms, log-normal), steady | 19.6 | 17.1 |
| | 280 nodes, slow B, steady | 23.5 | 23.6 |
| The victim applies that limit again when the pull arrives | the same (14 and 15 steps) | 23.6 | 22.4 |
| A reserve for the overhead of the previous steps' ends | the same, mean of 3 seeds; all three gain | 23.0 | 22.5 |
| Brokers rotate among 8 nodes: the worst node's steal CPU | steal_storm, 128 nodes, `fast` | 3.4 | 1.3 |
| | campaign, 300 nodes, slow A | 2.4 | 0.9 |
| No batches for 32 tasks after an overrun | steal_storm, 128 nodes, `fast`, steady | 13.0 | 10.0 |

Rotation changed lost time by 0.1 to 0.3 points. The root's state now travels with each plan.

The last row repairs a regression from job batches. Six tasks estimated at 0.3 ms took 17 ms each. The batch stopped after
the first, but the next batch took the other five again, so their patches could never be stolen.

The reserve for large and new tasks is within noise at 400 nodes or fewer. Only a combined figure supports it: with it,
local rounds and the overhead reserve, the last node of steps 2 to 7 at 2,000 nodes on `fast` was 4 to 8 ms late, against
5 to 21.

On 280 real machines `campaign.toml` lost about 30% before these changes, and 25.2 to 26.0% with the local rounds, the
rotation and the new defragmentation. The burst limiter and the relay of halo batches arrived in between too. On real
links the padding alone did not remove the stalls; the limiter removed nine in ten.

## What failed

| idea | result |
|---|---|
| Local rounds for a fixed last 10 or 20% of the step, on links without stalls | campaign, 200 nodes, `fast`: 3.92 and 4.24 against 3.71. The means of the groups drift apart. Hence the measured cut-off. |
| An intermediate phase in groups of 64 | 3.83 on `fast`; 20.4 against 20.2 on `slow` without stalls. |
| Subtract the time since its report from the thief's load, so that fewer pulls come back empty (removed in "Compare a victim with the thief's load as reported") | 22.6 against 22.5 over 3 seeds, and 10% more migrations. The empty pulls were those that came too late. |
| Defragment when a node finishes, in its idle time | campaign `fast` 2.94 against 2.99; steal_storm 12.0 against 11.2; more routing packets. |
| A tighter tolerance in the last global round | 17.0 against 16.4, slow A. |
| A smallest ticket of 3 ms | 17.4 against 16.3, slow A. |
| Stay global as soon as a node is behind by half a slow pull, not two | 23.5 against 22.6, slow B. |
| Tolerances from 3 to 15%, a quarter fewer rounds, an earlier or later first round | Within 0.3 points or worse on campaign, drift and steal_storm. Fewer rounds save what the added idle time costs. |

A wrong guess: that the idle time of short runs was imbalance. Half of it, at 300 nodes on `slow`, was outside the steps.

## At 2,000 nodes

Whole runs, before all of this work and after it and that on [fragmentation](stealing-fragmentation.md). The engine,
routing and storage changed in between too, and `medium` gained the burst limiter.

| workload | network | steps | lost before | lost after | steady | most peers before | after | worst steal CPU |
|---|---|---|---|---|---|---|---|---|
| campaign | `fast` | 20 | 3.7 | 3.7 | 3.3 | 526 | 178 | 0.2 |
| campaign | `medium` | 12 | 9.7 | 11.5 | 9.0 | | 130 | 0.4 |
| drift | `fast` | 16 | 11.3 | 11.3 | 9.9 | | 171 | 0.8 |
| steal_storm | `fast` | 20 | 19.3 | 23.0 | 19.1 | 1,144 | 329 | 1.4 |

So the gain is on slow links and in peers, and `steal_storm` got worse at this size. Local rounds are one cause. With
1,000 nodes and 16 steps it loses 20.1 with them, 18.7 without, and 19.1 with the old code. Its trace shows local rounds
beginning with 40 ms of a 160 ms step remaining, before every jump in costs has been found. That cut-off means a pull of
about 30 ms, probably one that queued at an overloaded victim. The estimate should tell such a pull from one on a cold link.

At 600 nodes, local rounds gain 0.1 points on `campaign` with `fast` and cost 0.2 with `medium`. The reserve for large and
new tasks gains 0.15 and 0.0.

## What remains

On slow B the last node still ends 55 to 95 ms after the mean: speeds vary, a group of 8 cannot average that out, and a
local round takes up to 50 ms. Sending a step's copies as soon as both ends have finished uses that time; see
[replication-timing.md](replication-timing.md#copies-in-the-idle-time). [stealing-rounds.md](stealing-rounds.md) removes the
padding and repairs the cut-off.

On `steal_storm` a task of 17 ms is an eighth of a step, and a jump in costs is found one such task at a time.
