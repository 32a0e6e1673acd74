# The cost of the rounds, and the steal storm

All figures are simulated lost time in percent, on `fast` and from one seed unless stated. Runs include the cold start.
On `steal_storm`, and on `slow`, differences under 0.7 points are noise. Storage, routing and transport changed during this
work too, so only figures in one row are comparable.

## The problem

At 2,000 nodes `steal_storm` lost 23.8, against 19.3 before the local rounds, and its worst node spent 2.5% of the first
two steps on stealing. Where no move paid, `brokered` was 0.5% slower than `none`. `solver_rounds` had gone from 11.1 to 12.5.

A trace of every round, report, pull and long task at 600 nodes showed:

1. Step 1 took 263 ms, although the mean node finished after 154. Its second round came late, and its local rounds ended
   while patches of 34 ms were still estimated at 0.6.
2. The pulls of 16 ms that set the cut-off all came from the first two rounds of a step. Later ones took 2 to 4 ms.
3. A victim got up to 78 pulls in a round, of one patch each. The mean hardly rises in a jump, so every deficit is small.
4. Step 1 ended with rounds 2.4 ms apart that moved nothing. Two steps had 21 to 23 rounds, and a broker above level 1
   handles 5.5 messages per round on average, where other nodes handle 3.5.

## The result

2,000 nodes, 12 steps, at 67f8a3d:

| workload | network | before | after | of which idle | links' CPU | bound | target |
|---|---|---|---|---|---|---|---|
| steal_storm | `fast` | 23.8 | 17.3 | 7.9 | 7.9 | 2.6 | 8 |
| drift | `fast` | 11.9 | 11.8 | 3.3 | 6.5 | 5.1 | 5 |
| campaign | `fast` | 4.0 | 3.8 | 1.1 | 2.0 | 1.4 | 2 |
| campaign | `medium` | 11.6 | 10.5 | 3.4 | 6.7 | 4.2 | 8 |

**No target is met.** On `fast`, the runtime's CPU time alone exceeds each one, so removing all idle time would not suffice. On
`steal_storm` the links take 2.0 for storage, 2.8 for halos, 1.2 for migrations and 0.8 for rounds and pulls.

The worst node's time on stealing in `steal_storm`, in percent:

| nodes | 1 step | 2 steps | 3 steps | 12 steps | steal messages received per step, 2 steps |
|---|---|---|---|---|---|
| 256 | | 1.56 | | | 45 |
| 2,000 | 1.91 | 1.73, 1.56, 1.78 (3 seeds) | 1.57 | 1.29 | 45, 44, 46 |

On `slow`, `steal_storm` at 200 nodes went from 74.6 to 68.6, and its worst node spends 4.2% on stealing. A step there has
140 ms of work, and a round takes about 40 ms.

24 nodes, 20 steps:

| workload | before | after |
|---|---|---|
| campaign, `fast` / `medium` | 2.7 / 7.4 | 2.6 / 7.1 |
| drift | 8.7 / 23.0 | 8.7 / 22.3 |
| steal_storm | 8.9 / 23.7 | 9.2 / 21.8 |
| uniform, 40 steps | 9.3 | 9.0 |
| interior_backlog, 3 steps | 2.1 | 2.0 |
| solver_rounds | 12.0 | 11.4 |
| unpredictable | 3.9 | 4.1 |
| few_patches | 9.3 | 8.5 |
| three_dimensions, 10 steps | 3.6 | 3.3 |

## What was kept

| change | case | without | with |
|---|---|---|---|
| No local rounds on a fast link. Kept as: only pulls in a step's second half are timed | steal_storm, 400 nodes, 8 steps | 21.5 | 19.3 |
| Unmeasured patches are charged the recent share of increases, not a fifth after two | the same | 17.9 | 16.8 |
| A cost jump is recognized by the last node's lead, not by the deviation, which shrinks with the cluster | the same | 17.0 | 16.8 |
| Step 1 is paced like the others. Measured together with the two rows above and the removed overrun reserve | 400 nodes, 1 step | 46.1 | 35.2 |
| A node without measurements is no victim | 500, 600 and 700 nodes, 2 steps, mean | 28.9 | 26.5 |
| A run's first round moves nothing | 2,000 nodes, 2 steps; without it one node was 50 ms late | 36.4 | 27.4 |
| At most 14 tickets per victim and level (measured with 12) | 400 nodes, 8 steps | 17.4 | 17.4 |
| | its most peers | 151 | 118 |
| | the worst node's steal CPU, 2 steps | 2.5 | 2.2 |
| The next round follows after at least 40%, not 30% | 400 nodes, 8 steps | 17.5 | 17.2 |
| A long moving average restarts if a step's first run is an outlier | solver_rounds, 24 nodes | 12.4 | 11.1 |

With 21 runs a step, a task was averaged over 5 and never restarted, so a flare's move took several stages to show. The
commit that had made `solver_rounds` slower was not looked for.

A step's rounds now end when the next one would find nothing to move, also in step 1. A node that still has movable work
well after that requests another round. This guards against the late node above, whose patches were held by a batch
during the last round. **Its gain is not shown:** that case did not recur, and a first version with a shorter deadline
lost 70.2 against 69.3 on `steal_storm` with `slow`.

## Never slower than no stealing

**Dormant rounds.** A backoff by time would delay the reaction to a jump, and its rounds would never reach zero. Instead
the rounds stop, and a node requests one when its own load changes.

| case | before | after |
|---|---|---|
| `all_large`, 20 MB/s, where nothing moves: steps per hour against `none` | -0.5% | -0.07%, mean of 12 seeds, from -0.33 to +0.18 |
| `all_large`, 1.6 GB/s: lost, and the worst node's steal CPU | 29.2, 1.28 | 27.1, 0.07 |

Any message changes the order of later events, so single seeds differ both ways. The mean is 1.5 standard errors from zero.

**Saturated links.** `heavy_patch` on 6 nodes was still 2% slower at 10 MB/s. A wrong guess was that the migrations took
link time from the copies: with a fifth as many it was 3% slower. The likely cause is that a few early moves leave a thief with
more patches, whose copies then set the length of every step.

| option | `heavy_patch` against `none` | `drift`, 40 MB/s; `steal_storm`, 20 MB/s; 24 nodes |
|---|---|---|
| No rule | -2% at 10 MB/s, +3% at 20 | 23.5; 39.7 |
| Price moves at the bandwidth that storage leaves, measured each second | -3% at 10 MB/s | |
| That, with an estimate for step 1 | 0 to -1.7% at 10 and 14 MB/s | |
| No moves while storage takes 60% of the link | equal up to 17 MB/s; -0.5% at 20, where it oscillates | |
| The same from 45% | equal or faster | 38.8; 60.1 |
| No moves from a node whose copies take 85% as long as its tasks | equal or faster | 43.5; 51.5 |
| **That, except patches with 3 times more work than link time** | -0.2 to +0.4% at 10 to 17 MB/s; +0.6 to +6% at 20 to 28 | 25.6; 40.6 |

The last rule has no state, and changes `medium` and `slow` by at most 0.1 points in the four cases that were compared.

## The padding is removed

`LinkWarmer` sent 128 KiB to about 8 peers every 20 s. On `campaign` with `slow` at 256 nodes it lost 33.4 with the padding and
32.9 without. Removing it was half wrong: at 300 nodes, where links open slowly, 33.5 became 34.9. The padding had also opened
the links of the rotating brokers, and each of the first 8 rounds now waited 300 to 500 ms for them. One empty message per link and
epoch gave 33.7.

Local rounds stay. Without them `campaign` on `slow` at 256 nodes loses 34.6 against 32.8.

## What failed

| idea | result |
|---|---|
| Estimate a task that has never run from the node's last few first runs | steal_storm, 2 steps, mean of 500, 600 and 700 nodes: 29.5 against 27.8. On campaign, 10% more migrations. |
| Estimate it from its patch's first task | 26.5 against 27.8, or 0.2 points over 12 steps, but the worst node's steal CPU rose from 1.6 to 1.9. |
| Add twice the overrun of a running task to the load (removed in 67f8a3d) | 0.2 to 0.3 points worse on steal_storm and drift; equal on `slow` over 4 seeds. |
| Space late rounds by the last node's remaining time (removed in 67f8a3d) | unpredictable, 64 nodes: 5.9 against 4.5. It saved 0.1 points of steal CPU. |
| A tolerance 1.7 or 2.5 times as wide early in the step | 20% fewer migrations on steal_storm at 600 nodes, at equal lost time; 0.8 points worse on `slow`. |
| The first round at 22% of the step; 16% between the rounds of a jump | 17.6 and 17.9 against 17.5. |
| A larger reserve for tasks that have never run | campaign equal; drift 11.3 against 10.9. |
| On `slow`: local rounds for at most 20 or 50% of the step, more local rounds, a tolerance of 5%, at most 45% between rounds | Within noise or worse, at 260 and 300 nodes. |
| Whole steps: a tolerance of 1 or 4%, twice as many rounds | Within 0.3 points or worse on solver_rounds. |

Not tried: a victim that pushes within its group without a pull, and exempting the upper brokers from their turn at level 1,
which would save a quarter of their messages.

## What remains

In a steady step of `steal_storm` the last node still ends 7 to 13 ms after the mean. It has received a patch whose first
task was unmeasured or whose second was underestimated, and that task takes 17 ms. The run also moves 47 patches per node and
step, defragmentation included.

On `slow`, finish times spread by about 17 ms within a group and 13 ms between groups, and the last node ends 45 to 90 ms after
the mean. No parameter changed that.
